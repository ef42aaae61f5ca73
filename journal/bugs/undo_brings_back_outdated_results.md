# Undoing a delete brought back outdated episodes and statistics

State: fixed

**Found by** the independent history check, with restores beside rules. No release had it.

**How it showed.** A device's points were deleted, and some were written again with other values. `restore --match '{turbine="T7"}'` then left two of the backup's edges of episodes, which no point explained, in about one of six tries.

**Cause.** That selector also picks the rules' results, which lie in other groups. Only a write of raw points marks their times, so a result that landed after the rule's round stayed.

**Fix.** When all groups are done, the restore marks what it selected once more. Marking the sources of restored results would have erased statistics that are restored without their raw points.

**Tests.** `TestUndoingADeleteLeavesNoOutdatedResults`, and the mutant `rules-after-undo`.

**Also built.** `experiments/lost/recheck-sources-of-restored-results.patch`, on d6afa641, marks those sources only from their first point on. It also corrects results that are restored alone, and passed 16 seeds, but changes how a log entry applies and came after the release candidate.
