# A lone node whose log was cut deleted its only checkpoint

State: fixed
Covers: accepting_cut_log_deletes_checkpoint

**Found by** the model that tested the operator's tools in the second session.

**How it showed.** A lone node's log lost its last 7%. It refused to start, and the operator deleted `0-synced` as the error advises. The node then deleted a sound checkpoint with a million points, and never started again.

**Cause.** The lost end held the record of the newest checkpoint. The older state named one that had since been removed, and the start deletes every checkpoint that the state does not name, before it looks for that one.

**Fix.** A checkpoint that is newer than a missing one is never deleted. A sole voter goes on from it, if it also lists that node as the only voter.

**Tests.** `TestASoleVoterGoesOnFromTheCheckpointThatItsCutLogLacks` and `TestACheckpointThatMayBeTheOnlyOneIsKept` failed without the fix.

**Cost.** None. If the checkpoint is the control group's, its cut may be ahead of the other groups: see [accepted_cut_log_groups_diverge](accepted_cut_log_groups_diverge.md).
