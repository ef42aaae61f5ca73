# At full size, long dashboards and steady ingest can be refused

State: open
Covers: K31, K32

**Found by** the project's records.

**How it showed.**

- K31: of dashboards that are all 200 series by 90 days, 16 machines answer 12 a second of `mixed`, where 70 are wanted. In the 15 s after all nodes restart, a tenth of long dashboards are refused.
- K32: 2.4 million one-field devices with clocks of their own, on 8 nodes of 4 GiB, had 13% to all of their writes refused from the third minute. That was before 0.3.0.

**Cause.** K31: off the grid, a chart reads its slices, and cold ones come from the disk. K32: heads filled faster than seals made room, and a request fails if any one group waits. Heads have since been packed, which may have cured it.

**Fix.** None is shown at full size. An eighth of K32's fleet, with as much memory for each series, [was stored for 220 s with no refusal](../rows-of-devices.md#memory).
A million series in devices of 60 were still refused at each round of seals, as the heads left the garbage collector too little. With [that mended](../million-series.md) all are stored, but 2% of the posts only at a second try.

**K31 needs speed.** Its figures here are from before 0.7.0, whose own are in [performance.md](../../docs/performance.md). Three nodes and the generator shared six cores of a busy host. Each dashboard was 200 series of `mixed` by 7 days, all in the cache. One run, of 8 s a row:

| Offered a second | Answered a second | Their p99 | p99 of refusals | Failed otherwise | Cores that the nodes used |
|---|---|---|---|---|---|
| 70 | 28 | 1.2 s | 0.86 s | 0 | 5.5 |
| 220 | 33 | 0.56 s | 0.28 s | 0 | 5.3 |

The cores were full, and three times the load lost no answers. So no rule of admission would answer more. At 0.16 to 0.19 CPU-s each, 70 a second need 12 cores for 7 days. We did not measure 90 days, nor a cold start.

```sh
shardline bench --nodes 3 --node-flag=--cores=2 --node-flag=--memory=2GiB --fleet mixed --devices 4 --history 7d --uniform --class 7dx200 --no-retry --no-writes --checks 0 --warm-up 2s --step 10:8s,70:8s,210:8s
```

**K32 did not show** on those cores with 675,000 devices of `thin` on three nodes of 3 GiB: 840,000 points a second were stored with no refusal, on 1.2 cores. But that ran for only 30 s, and K32 began in the third minute.

**Tests.** `TestLargeLongDashboardsAreAnswered` and `TestLargeSteadyIngestIsStored`, behind the tag `large` (docs/internals/history-check.md). They were never run, so neither was seen to fail. The second uses the fleet `thin`, and we did not check that its devices have clocks of their own.

**Cost.** None.
