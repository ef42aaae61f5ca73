# Late rows made a dashboard copy whole slices, or got it refused

State: partly fixed
Covers: late_points_pull_whole_slices, dashboard_of_400_slices_refused

**Found by** the model that tested crashes and limits.

**How it showed.** After 64 late rows, one dashboard had 16 nodes copy 400 MiB of slices, and its header said 6. After 30 rows between slices, a dashboard of 400 slices got 422.

**Cause.** Past a small allowance, unsealed points stay at a replica, which then fetches the files of the runs that they lie in. And each stretch of unsealed points was billed as a slice.

**Fix.** A replica counts such points, and the gateway resolves again to have them travel if the budget has room for them in every round. That never causes a refusal. Up to 16 points before a run always travel, and are billed as points.

**Tests.** `TestLatePointsGoToTheSlices` and `TestRowsBetweenSlicesDoNotGetADashboardRefused`, which fail under their mutants. Both scripts pass.

**Cost.** One more round for a query that meets many late points, in a cluster where some replica lacks their slices.

**Still open.** Late points that the budget has no room for (about 450,000 for a usual dashboard) stay at a replica, which fetches as before until they are sealed: `TestTooManyLatePointsToCarry`. Either the late points or the sealed ones must move, so only a refusal would keep the budget then, and it would hit the promised dashboard. Folds that join overlapping runs with a head fetch too. At 400 slices, over about 400 late points a series can still get a dashboard refused.
