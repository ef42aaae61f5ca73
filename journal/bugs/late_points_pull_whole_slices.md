# Late rows made a dashboard copy whole slices, or got it refused

State: fixed
Covers: late_points_pull_whole_slices, dashboard_of_400_slices_refused, dashboard_refused_in_backfill

**Found by** the model that tested crashes and limits.

**How it showed.** After 64 late rows, one dashboard had 16 nodes copy 400 MiB of slices, and its header said 6. After 30 rows between slices, a dashboard of 400 slices got 422.

**Cause.** Past a small allowance, unsealed points stay at a replica, which then fetches the files of the runs that they lie in. And each stretch of unsealed points was billed as a slice.

**Fix.** A replica counts such points, and the gateway resolves again to have them travel if the budget has room for them in every round. Up to 16 points before a run always travel, and are billed as points.

**Tests.** `TestLatePointsGoToTheSlices` and `TestRowsBetweenSlicesDoNotGetADashboardRefused`, which fail under their mutants. Both scripts pass.

**Cost.** One more round for a query that meets many late points, in a cluster where some replica lacks their slices.

**A second fix, which was undone.** Late points that the budget has no room for (over about 450,000 for a usual dashboard) still have their slices fetched, uncounted. On 16 nodes, a sum over 20,000 series with 60 late points each copied 155 MiB.
`c575e868` added up those files, and refused the query before any read if they passed the budget.

The model that tested it got 422 for the promised dashboard in all five bursts of an ordinary backfill, and for up to 14 s after each (`dashboard_refused_in_backfill`). Nodes also stated different costs at one snapshot. That is worse than a right answer over budget.
Either the late points or the sealed ones must move, so until the seal the two promises conflict.

**A third fix.** A chart's task now copies only the runs that its node lacks, as a scan's does, by the same code (`worker/copy.go`). The gateway prices those copies before they move. If they do not fit either, it ends the conflict by having the late points sealed, which was due within seconds anyway, and takes a new snapshot (`gateway/hasten.go`).
Unsealed points that travel only to save a read stay at home if they would get the chart refused.
And the answer's header counts every call that a worker makes under a query's context (`rpc.Metered`), where only scans had counted theirs.

The tests are `TestTooManyLatePointsToCarry`, `TestOverlappingRunsThatShareNoHolder`, `TestLatePointsAreSealedIfNothingElseFits` and `TestLatePointsDoNotGetTheLargestDashboardRefused`.
On 8 and 12 real nodes, with 0.6 and 1.1 million late points, the dashboard kept its budget before this fix as after it. So only the simulation shows the gain.

**A fourth fix.** A fold copies only the runs that it lacks too, all of one file's in one call (`worker/fold_runs.go`). Where runs share no holder, the work goes to the largest file. A chart at a given snapshot has its late points sealed like any other, as its plan can now name the seal's runs.
The tests are `TestAFoldOfRunsThatShareNoHolder` and `TestOfRunsThatShareNoHolderTheSmallerMoves`.

We first called the largest file's holders near. Their tasks were then hedged while they waited for a paused lender, and 2.45 MB moved where the header stated 1.58. So they are only preferred.

**A fifth fix: the query counts what it moves** (`gateway/traffic.go`). Copies could still pass the budget while slices moved or a seal was slow, and a long run brought its whole file at the price of the run.
Each call now has a tab, on which a worker draws before it fetches. A query that is denied has its late points sealed, pauses and starts again, and in the end gets an error that names the budget (`gateway/overdrawn.go`). [queries.md](../../docs/internals/queries.md#what-really-moves) has the rules.
Fixed shares for the calls were not built, as they would refuse a query that has all its copies at one node.

The tests are in `gateway/traffic_test.go`. `TestLongRunsThatShareNoHolderKeepTheBudget` had asked two series to keep to a hundredth of the budget, which no limit on the whole can give. It now has runs of 80 MiB, a move that ends after 2 s, and the network's own count.

On 16 real nodes, a formula of four turbines and a mast had 0.6.0 send 92 MiB. Our first try stated 60 and sent 107, since copies were hedged on busy nodes and the losers were never counted. Such calls now get more patience, and two runs stated and sent 58 and 57.

**Its cost.** A run of over 64 KiB takes one more call to learn its length, and perhaps one for credit. A query that needs over 60 MiB of copies gets `unavailable` until the move has ended, or `over_budget` if it is a scan.
Moving a window's slices as one would make the former rarer. It was not tried, as it delays the listing of new copies in a repair.
