# A chart gets 503 while long runs that overlap share no holder

State: open

**Found by** a model that read the tests of [late_points_pull_whole_slices](late_points_pull_whole_slices.md).

**How it shows.** Only in the simulator so far. 110 series each have two runs of 100,000 points that overlap, on different nodes. Their chart gets `unavailable` for as long as the slices lie so, as in a move that cannot end. Two such series move 1.5 MB, where their share of a dashboard's budget is 0.67.

**Cause.** Runs that overlap are merged on one node, so one of each pair must be copied. Here that is 80 MiB, and the budget is 64.

**Tried.** Copying them regardless passed the budget. Copying only the smaller run, and waiting for the move, are in place, and are not enough here.

**Moving a window as one** is built too, and removes one cause. Those slices of a window that leave all their holders are logged in one entry, and none is if a copy fails. Before, an entry ended after 64 files or 256 MiB, and listed whatever had been copied.
A slice that keeps a holder, or is short of copies, moves as before, so no repair waits. With full disks, the copies that were made stay on their new nodes, and the old nodes free no part of a window until all of it has moved.

**Sealing to the old holders** is built for a span that leaves nodes which are all active and have space, as after the rise to version 7, a join or an exception. A job that is open when the move is logged lies apart until the next pass, which begins within 10 s and takes such slices first.

Neither ends the bug. In a drain, a slice that is sealed during the move goes straight to the new holders, and lies apart from its window until that has moved, which it may never do. The simulator shows that with one late series in a drain of three nodes.

| Not built | Why |
|---|---|
| Listing both sets of holders for the old slices | They cannot gain holders that they cannot be copied to, and that is the move that cannot end |
| Sealing to old holders that are draining or full | A removal relies on no new job being given a draining node |
| Reading the other run by pages, as [helpers](../helpers.md) did | No summary holds for runs that overlap, so those are all of its pages |
| Sampling overlapping runs where they lie | It is the one fix for any layout, and a new protocol for charts and folds. The holders would exchange only times, to rank their points, and each send its buckets' sums and hulls |

**Tests.** `TestTheSlicesOfAWindowMoveAsOne`, `TestASliceThatIsSealedWhileItsWindowMovesJoinsIt` and `TestNoMovePartsTheSlicesOfAWindow` pass. `TestASliceThatIsSealedDuringAMoveLiesWithItsWindow` is expected to fail.
So are `TestAChartIsAnsweredThoughItsLongRunsStayApart` and `TestTwoSeriesWhoseRunsShareNoHolderKeepTheirShareOfTheBudget`, whose layout is fixed, so that no way of moving can pass them.
