# A healthy cluster called many patterns unavailable

State: fixed
Covers: many_patterns_get_unavailable

**Found by** the model that tested crashes and limits.

**How it showed.** 1,000 selectors with a pattern each, over 150,000 devices, got `unavailable` after 5 s. So did 2,000 overlapping selectors, and eight very slow patterns.

**Cause.** Each selector tried every device, and a scan that ran out of time looked like a node that did not answer.

**Fix.** Selectors that list the same values share one scan, which stops at a series' first match and finds the patterns to try by their literals. The first two requests take 0.2 s. A replica times its patterns, and refuses with `over_budget` and advice once the whole cluster could not finish, or just before the timeout. A fixed price would have refused requests that earlier releases answer.

**Tests.** `TestManySelectorsShareOneScan`, `TestSelectorsTogetherPickWhatEachDoes` and `TestSlowPatternsAreAnsweredOrRefused`. All three scripts pass.

**Cost.** A look at the clock every 2 ms for a request with patterns. One that would have ended in the last 2% of its timeout is refused.

**A second fix.** Folds are timed too, and so are 16 or more selectors with `!=`. A fold matches twice, so its quote is refused once the second time could not end within the timeout. `TestAFoldsSlowPatternsAreAnsweredOrRefused` and `TestManySlowSelectorsWithoutPatternsAreRefused` fail under their mutants.

**What went wrong.** The first refusal did not last: it went by the groups that were left, so the call's last groups were scanned after all.

**A third fix.** The refusal often came only just before the timeout. Now selectors that have taken a tenth of it are priced (`worker/matching_price.go`). The replica counts their work in all its groups, as the size of each pattern times the bytes that it meets.
It then does that work for one device in 256, and for one in 32, which tells what a unit takes. It refuses if both samples put the whole at 1.5 times the timeout.

The count alone cannot decide, as it is an upper bound: the last two patterns below have the same count. Nor can the pace so far, which the last pattern sets by its first 4,000 devices.
These are 150,000 devices on three nodes that share three cores, with three runs each.

| Pattern | 0.5.0 | Now |
|---|---|---|
| `(.?){20}q` | Answered in 0.85 to 1.05 s | 0.90 to 1.06 s |
| `(.?){100}q` | Refused after 4.9 s | The same |
| `(.?){900}q` | Refused after 4.9 s | After 1.2 s |
| `old(.?){900}q` | Answered in 2.3 to 2.8 s | 2.2 to 2.5 s |

With only the larger sample, pricing took 3% of the scan, and two requests that just fit were refused. The tests are `TestSlowPatternsAreRefusedUpFront` and `TestATrialCountsAllWorkAndDoesASample`.

**A fourth fix.** The price was held against the whole timeout, once, so a request that needed up to 1.5 times that was refused only at the last moment. Now the work that is left is held against the time that is left, at every pause, with the same margin. One that needs 4/3 of its timeout is refused within half of it (`TestPatternsThatNearlyFitAreRefusedUpFront`).
Of 288 simulated requests on 1 to 12 nodes, the same 127 are answered as before. Refusals after 4.5 s of 5 fell from 27 to 6, and none got 503 (`TestSlowPatternsNeverGetUnavailable`).

**Cost.** The margin shrinks with the time. A request that takes 90% of its timeout is refused if both samples overrate it by a sixth.

**What cannot be had.** Whether work that misses its timeout by little ends within it depends on the machine's next seconds, and on whether other replicas take some over. So it is tried for most of that time.
Leaving those replicas out of the reckoning refused 10 of 144 simulated requests that are otherwise answered, all on six nodes or more.
