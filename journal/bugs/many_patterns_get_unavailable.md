# A healthy cluster called many patterns unavailable

State: partly fixed
Covers: many_patterns_get_unavailable

**Found by** the model that tested crashes and limits.

**How it showed.** 1,000 selectors with a pattern each, over 150,000 devices, got `unavailable` after 5 s. So did 2,000 overlapping selectors, and eight very slow patterns.

**Cause.** Each selector tried every device, and a scan that ran out of time looked like a node that did not answer.

**Fix.** Selectors that list the same values share one scan, which stops at a series' first match and finds the patterns to try by their literals. The first two requests take 0.2 s. A replica times its patterns, and refuses with `over_budget` and advice once the whole cluster could not finish, or just before the timeout. A fixed price would have refused requests that earlier releases answer.

**Tests.** `TestManySelectorsShareOneScan`, `TestSelectorsTogetherPickWhatEachDoes` and `TestSlowPatternsAreAnsweredOrRefused`. All three scripts pass.

**Cost.** A look at the clock every 2 ms for a request with patterns. One that would have ended in the last 2% of its timeout is refused.

**A second fix.** Folds are timed too, and so are 16 or more selectors with `!=`. A fold matches twice, so its quote is refused once the second time could not end within the timeout. `TestAFoldsSlowPatternsAreAnsweredOrRefused` and `TestManySlowSelectorsWithoutPatternsAreRefused` fail under their mutants.

**Still open.** The refusal often comes only just before the timeout, not up front: `TestSlowPatternsAreRefusedUpFront`. A pattern's cost depends on the names that it meets, so judging a group by its first names would refuse requests that can be answered.

**What went wrong.** The first refusal did not last: it went by the groups that were left, so the call's last groups were scanned after all.

**Weighed and not built.** A price from the pattern and the number of names is an upper bound, and refuses what is answered today. A timed random sample of the names is no bound either way: a few long names can take most of the time, and a busy moment makes a sample slow.
So "refused up front" conflicts here with answering what fits. Meanwhile such a scan reads no slice, and gives up its core every 2 ms.
