# The first report decides a merge on which holders differ

State: fixed

**Found by** a reader of the code, a model. Real nodes have not shown it, since it takes a holder that computes wrongly.

**How it showed.** In a test, one holder dropped a point, one was right, and the third was slow. The wrong file was reported first, so it was copied to the others and replaced the inputs.

**Cause.** The leader waited for agreement only as long again as the first holder took, and then preferred the earlier report.

**Fix.** When two holders differ, the leader waits for the third for as long as the merge may take. If no two agree, the merge fails, and its inputs stay.
A lone report still counts while the others are slow or down. It is as good as any merge that only one holder does, such as those that build tiers.

**Cost.** While one holder is down and the other two keep differing, their slices are not merged or purged. The log says so.

**Tests.** `TestASlowHolderDecidesBetweenTwoThatDiffer` and `TestAMergeFailsIfItsHoldersAreEvenlyDivided`.
