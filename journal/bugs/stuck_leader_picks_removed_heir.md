# A leader that stuck during a move kept handing its lead to a removed replica

State: fixed
Covers: new

**Found by** a full run of CI in the second session, in `TestPromisesHoldUnderFaults`.

**How it showed.** A node was deadlocked 0.04 s before it removed a voter. One group had no working leader until the node exited 30 s later, and 197 requests through other nodes failed.

**Cause.** A leader chose its heir by the members that it had applied. A stuck one never applies the removal, but the removed replica does, and ignores the hand-over. It was chosen again every 2 s.

**Fix.** A follower that the log has removed, or is removing, is no heir.

**Tests.** `TestALeaderThatWedgesInAMoveIsReplaced` failed in 8 of 8 seeds without the fix.

**Cost.** None.

**What went wrong.** My first test asked `Leading`, which is false for a stuck replica, and so passed without the fix.
