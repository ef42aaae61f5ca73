# A test of the order of restores waited for slices that a merge had replaced

State: fixed

**Found by** seed 20028 of `TestTheSpansWithTheFewestCopiesAreRestoredFirst`, at `8916605f`.

**How it showed.** 306 of 405 slices with two copies seemed to be restored before the 398 that had one.

**Cause.** The fault was the test's. 396 of those came first, as they should. The other two had left their group's list just after a leader began to move them, and the move copied them all the same, from a surplus copy.
The test found them on a disk, and waited for a restore that nobody owed. Audits delete such copies later, so the move only wastes some work.

**Fix.** The test waits only for slices that some replica lists. Its bound, load and seeds are as they were.

**Test.** That seed passes at that commit with this change alone, which does not alter its history.

**Cost.** None.

**Not explained.** Of the seeds 20030 to 20059, 20040 fails in the same words at `a8029da5`, also with this change, and was not traced. Today's code passes all 30 with the change, and failed 20042 without it.
