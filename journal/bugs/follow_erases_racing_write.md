# An order to follow erased a confirmed write

State: fixed
Covers: follow_erases_racing_write

**Found by** a model that tested release 0.6.0.

**How it showed.** A first write and `standby follow` both succeeded, and the first round erased the point.

**Cause.** The cluster was found empty before writes were kept out.

**Fix.** A lockout in the topology fences all groups, then the check is made, and one edit commits. A whole restore begins in the same way. Any node ends a lockout whose node has failed. With `--overwrite`, the store must have the files of some backup first.

**Tests.** `TestOfAWriteAndAnOrderToFollowOnlyOneSucceeds`, `TestWritesGoOnIfANodeFailsWhileItKeepsThemOut` and `TestAClusterGivesUpItsPointsOnlyForAWholeBackup`, under `lockout-check`, `lockout-watch` and `standby-whole-first`.

**Cost.** Writes to an empty cluster get 503 for a moment, or for up to 40 s if the node fails.

**What went wrong.** The design had a new entry, a fence that requires an empty group. It would have waited for the version, and groups that had taken it would still need undoing. The fence of 0.6.0 does without. A cluster at version 4 has none, so its restores check as before.
