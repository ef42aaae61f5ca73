# A node whose log was not read was stuck for good

State: fixed
Covers: blocked_log_blocks_removal

**Found by** the tester of the core, a model.

**How it showed.** With the pipe of its standard error full, a node stuck at its next line. It was never given up, `admin remove` of another node did not end, and it ignored SIGTERM. No request failed.

**Cause.** Lines were written by whoever logged them, some under the locks of a replica or the store. The watchdog and the stop log too, and so stuck as well.

**Fix.** A goroutine writes the lines (`internal/base/lossy`). A line waits 100 ms for it, and none waits after that until it has caught up. The last message goes the same way.

**Test.** `TestANodeWhoseLogNobodyReadsWorksAndStops` never saw the node ready before.

**Cost.** Beyond 1 MiB of unread lines, new ones are dropped and counted.
