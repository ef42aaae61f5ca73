# Undoing a delete brought back outdated episodes and statistics

State: fixed

**Found by** the independent history check, with restores beside rules. No release had it.

**How it showed.** A device's points were deleted, and some were written again with other values. `restore --match '{turbine="T7"}'` then left two of the backup's edges of episodes, which no point explained, in about one of six tries.

**Cause.** That selector also picks the rules' results, which lie in other groups. Only a write of raw points marks their times, so a result that landed after the rule's round stayed.

**Fix.** A group notices the results that a restore writes, and has their sources [compared](paused_rule_keeps_deleted_statistics.md). At first the restore marked what it had selected once more, which missed results that came back alone.

**Tests.** `TestUndoingADeleteLeavesNoOutdatedResults`, and the mutant `rules-check-restored`.
