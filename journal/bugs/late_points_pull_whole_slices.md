# Late rows made a dashboard copy whole slices, or got it refused

State: partly fixed
Covers: late_points_pull_whole_slices, dashboard_of_400_slices_refused

**Found by** the model that tested crashes and limits.

**How it showed.** After 64 late rows, one dashboard had 16 nodes copy 400 MiB of slices, and its header said 6. After 30 rows between slices, a dashboard of 400 slices got 422.

**Cause.** Past a small allowance, unsealed points stay at a replica, which then fetches the files of the runs that they lie in. And each stretch of unsealed points was billed as a slice.

**Fix.** A replica counts such points, and the gateway resolves again to have them travel if the budget has room for them in every round. Up to 16 points before a run always travel, and are billed as points.

**Tests.** `TestLatePointsGoToTheSlices` and `TestRowsBetweenSlicesDoNotGetADashboardRefused`, which fail under their mutants. Both scripts pass.

**Cost.** One more round for a query that meets many late points, in a cluster where some replica lacks their slices.

**A second fix.** Late points that the budget has no room for (over about 450,000 for a usual dashboard) still had their slices fetched, uncounted. The replica now adds up those files, and a chart or aggregate is refused before any read if they pass the budget.
On 16 nodes, a sum over 20,000 series with 60 late points each had copied 155 MiB. It now gets 422, and copies nothing in the parts that the refusal proposes, or after a seal.
`TestTooManyLatePointsToCarryAreRefused` and `TestLatePointsWhoseFilesFitAreNotRefused` fail under their mutants.

**Its cost.** Such a query used to be answered, and its repeats found the copies. It is now refused until the seal, which takes up to ten minutes if no series has over 64 late points. That can hit the promised dashboard: either the late points or the sealed ones must move, so the two promises conflict, and the budget wins.
To spare queries that would move little, a file that the planning replica has a copy of is not counted. So this one refusal can depend on the replica.

**Still open.**

- A refresh is not refused, as it may read only the ends of its range, and the gateway learns that later. One that must sample its series whole fetches as before: `TestARefreshOverTooManyLatePoints`.
- The count is of the least that must move, so that no query within the budget is refused. Files of under 64 MiB come on top of the bill, and a hedge fetches them again at another replica.
- Overlapping runs that share no holder are fetched uncounted, also by folds. Late points alone make no fold fetch, as this file once said: `TestAFoldCarriesItsLatePoints`.
- At 400 slices, over about 400 late points a series can get a dashboard refused.
