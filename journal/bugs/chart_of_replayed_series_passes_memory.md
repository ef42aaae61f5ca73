# A chart of a replayed series passes its budget

State: fixed

Covers: chart_of_replayed_series_passes_memory

**Found by** a tester of 0.7.0, a model.

**How it showed.** Among 900,000 series, one sensor sent 10 million points in small requests. Each chart of it then took about 370 MiB. Six of them took a node of 2 GiB past its limit, and writes waited for seconds.

**Cause.** A head was sealed by the mean length of its group's series, so one series could have all its points. A read copies them under the state's lock, and no budget counted that.

**Fix.** A read's memory is bounded in three steps.

1. Each replica counts the points that go to long heads, which have over 1,024. At half a million, the leader seals only their devices, so the fleet's runs stay long.
2. If seals fail or fall behind, writes of long columns wait once one series has a million points. A fleet's posts go on.
3. A plan counts unsealed points with its runs, and reads the series in parts beyond two million.

| In the script | Before | After |
|---|---|---|
| Memory before the charts, and with them | 477 and 2,516 MiB | 454 and 584 MiB |
| Charts answered, and the slowest | 0 of 12, 5.1 s | 72 of 72, 0.09 s |
| The slowest post | 3.9 s | 0.07 s |

Ten times as many points were then replayed in 46 s, beside charts, aggregates, formulas and the fleet's posts. The node took 886 MiB at most, all 412 requests were answered, and the slowest took 0.27 s, though seals kept overtaking them.

**What lost.** A seal at any one long series would come every few requests of a replay, or else miss 60 sensors that are each just short of it. A scan of all heads costs as much as the writes that it follows.

**Cost.** Eight bytes of each device, and an addition for each column. The count is no part of the stored state, so nothing waits for a version. A replay gets 503 sooner while its group cannot seal.

**Tests.** `TestBusySeriesAreSealedAmongManyQuietOnes`, `TestASeriesThatCannotBeSealedHoldsUpOnlyLongWrites`, `TestARestoredReplicaKnowsItsLongHeads` and `TestUnsealedPointsCountTowardsAReadsLimit`.
