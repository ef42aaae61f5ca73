# A bulk write beside the start of a restore stopped all later backups

State: fixed

**Found by** a model that read release 0.6.0. Another showed it in the simulator.

**How it showed.** At cluster version 5, a bulk write came just as a restore gave the empty cluster the backup's length of a window. No point was lost, but the next backup failed with "file 1-4-0 is malformed". That happened on 8 seeds of 150, and on none with the lockout of version 6.

**Cause.** The write's files had the windows of the former length. A backup called them whole, and then failed its own check that a whole file lies in its window.

**Fix.** Such a file is not called whole, so a restore writes its points anew. That also mends a cluster which has such files already, as keeping the write out would not.

**Tests.** `TestABulkWriteOutlastsARestoreThatBeginsBesideIt`, under the mutant `backup-other-window`.

**Cost.** None.

**What went wrong.** That test had first cleared the suspicion. It ran only at version 6, and only counted points.
