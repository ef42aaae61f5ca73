# A node was not ready 90 s after its slices were damaged

State: fixed

**Found by** CI, once, in `scripts/race.sh`.

**How it showed.** After the fault `damaged-slices`, a node was not ready in 90 s. The check did not print why, and its logs are gone. It did not show in four more tries.

**Likely causes, and what was done.**

| Cause | Change |
|---|---|
| Repairs paused for up to 10 s, and then half of the time, while queries queued. Four race builds on three cores keep them queued | They give way only while the node is ready and no file is down to one copy |
| An inventory had 2 s, and its failure was logged only at debug level | The time doubles, up to 16 s, while a group's inventories time out. This has no test of its own |
| Readiness waits for every older seal or merge, and merges give way to queries too | Only those from before the restore count. See below |
| A stall of 2 s begins the restore again | Unchanged. Files that were fetched stay |

`/ready` now says what a restore waits for, and the check prints that.

**Runs.** Ten runs of `scripts/race.sh` with those changes all passed, on three cores that builds shared for much of the time: in 293, 219, 173, 142, 149, 144, 196, 131, 170 and 178 s.

**It then showed again,** in the third full run of CI, whose cores a build was sharing, and the check said why. The node had fetched its 1,185 files in about a minute, and waited for a job of one group.
Each inventory that still listed a damaged file had forgotten which jobs were older than the restore. So the wait for jobs began only after the last file, and took in merges that had begun long after the node's start.
The first inventory now settles that, and the two waits overlap. That this is enough on starved cores is not proved: merges still give way to queries while a node waits for them.

It showed once more, after `kill`, while the host withheld half of all cores, and a tester saw restarted nodes wait over 20 s for such a job.

**The wait itself was needless.** A job of over a second asks its holders for their copies just before its entry, and makes up for those that are gone. So a node now waits only for jobs that have asked already, are younger than that, or are steps of a replacement.
Jobs that a restart had cut short were suspected, but never counted. Having merges stop giving way to queries would only have shortened the wait.

**Tests.** `TestARestartedNodeIsReadyBeforeAnOlderMergeEnds`, `TestRepairsGiveWayToQueriesOnlyWhileNothingIsAtRisk` and `TestJobsThatBeginDuringARestoreDoNotProlongIt`.
