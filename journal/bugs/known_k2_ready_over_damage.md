# A node was ready over damaged, unsynced or missing data

State: fixed
Covers: known_k2_ready_over_damage, K2, K3

**Found by** the history check, whose promise was then narrowed. A model that tested the known bugs showed it again. The node that wakes behind was a lead from reading, which the simulation confirmed.

**How it showed.** Each node in turn was stopped, had its slices damaged, and said ready at once. All three copies were lost. Files that had been copied into place were lost to a power cut.
A node that woke after a minute was ready at entry 8 of 129, without the slices that it had missed.

**Cause.** A start read no slice, and synced only the last segment. Once ready, a node stayed so while it heard from the control group.

**Fix.** A start reads and syncs every slice, and syncs the log's files and the directories above them. The node serves meanwhile, but is not ready, and `status` says so. A copy that goes bad later has all the others read again.
After a pause of 2 s or a loss of contact, a node must reach a fresh cut and audit its groups again. A voter that is 5 to 10 s behind the cut is not ready either.

Checking only files whose times have changed was rejected at first, as damage below the file system changes no time. The full read proved too slow for large disks, so a start [now does just that](../restart-stamps.md), and the scrub finds the rest. The costs below are those of the full read.

**Tests.** `TestANodeIsNotReadyOverDamagedSlices`, `TestAReadyNodeHasSyncedItsSlices`, `TestALogThatWasCopiedOutlastsAPowerLoss`, `TestANodeThatWasAwayIsNotReadyAtOnce`, `TestANodeThatFallsBehindIsNotReady`.
The two tests of the scrub's pace run it without the start's check, which would find their damage first.

**Cost.** `/ready` waits for one read of the node's slices: at the disk's speed when idle, and with a third of its time beside queries.
On an idle node with three shared cores and the files dropped from the cache, 2 GiB in 128 files took 1.8 s, and 10,000 small files 1.4 s. Release 0.4.0 took 0.1 and 0.3 s. Each was run once.
After a pause, a node also waits for the merges under way, as after a start.

**A gap on the way.** Between finding damage and the next audit, a node was still ready for up to half a second. The mutant `ready-unheeded` shows that.
