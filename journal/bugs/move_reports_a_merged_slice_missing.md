# `move files` logs "no sound copy of slice" with no fault

State: fixed

**Found by** a tester of 0.7.0, a model, three times in two runs at full size on slow disks.

**Cause.** A pass lists its files once, and their copies may queue for minutes. A slice that was merged or purged meanwhile is deleted by its holders, which then rightly have no copy. The simulation gives the same line that way.
The line also named only the last holder that was asked. So two that timed out, and a third that had yet to get its copy, read the same. The tester's logs are gone, so we cannot tell which it was.

Neither loses anything: a file gets new holders only once they have confirmed their copies.

**Fix.** A file that no snapshot needs any more is no failure of its move. A fetch that fails keeps the errors of all holders, the first of them first.

**Test.** `TestASliceThatGoesBeforeItsTurnToMoveIsNotReportedMissing`.
