# A chart gets 503 while long runs that overlap share no holder

State: open

**Found by** a model that read the tests of [late_points_pull_whole_slices](late_points_pull_whole_slices.md).

**How it shows.** Only in the simulator so far. 110 series each have two runs of 100,000 points that overlap, on different nodes. Their chart gets `unavailable` for as long as the slices lie so, as in a move that cannot end. Two such series move 1.5 MB, where their share of a dashboard's budget is 0.67.

**Cause.** Runs that overlap are merged on one node, so one of each pair must be copied. Here that is 80 MiB, and the budget is 64.

**Tried.** Copying them regardless passed the budget. Copying only the smaller run, and waiting for the move, are in place, and are not enough here.
A fix must sample such runs where they lie, or move all slices of a window as one. Neither was built.

**Tests.** `TestAChartIsAnsweredThoughItsLongRunsStayApart` and `TestTwoSeriesWhoseRunsShareNoHolderKeepTheirShareOfTheBudget` are expected to fail.
