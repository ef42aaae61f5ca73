# Folds: one mergeable cell for fleet totals, ranks, integrals and conditions
Status: current.

## The problem

`SELECT sum(power) ... GROUP BY time(10m)` over a day of 40,000 turbines was refused: it "needs 226 MiB" to return 144 numbers. Every series' plan and
windows went to the gateway, which merged them. And 17 functions of Grafana's editor were refused, because the only thing that a worker could send for a window was a count, a sum and four points.

Both have one cause: the unit of work was a series, and its result was not mergeable with anything but the same series' next piece.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | Why not |
|---|---|
| Keep the plans, and merge at the gateway as answers arrive | Memory follows the answer, but the bytes stay: 2.6 KB a turbine was measured, so 104 MB for the fleet |
| Each home replica acts as a gateway for its series, with the jobs that exist | Least new code, and right for levels. But a window of 1 minute at 1 Hz has no level, and each series' 1,440 windows would still go from holder to home: 1.4 GB |
| Merge all of one call's tasks into one answer | Fewest bytes, but a hedge moves single tasks, and a merged answer cannot give one back |
| **A task is many series, and its answer is a sheet for each group** | Chosen. A task can be repeated anywhere, as before |

A series' runs share no point, so for sums and extremes each run is independent, however late points interleave. No segments are needed, and a late point no longer costs a run its level. Only lines
between points, ranks that are finished in place, and conditions on another field need runs joined in time.

**Sheets are merged in their encoded form.** An exact sum takes 360 bytes in memory and about 20 encoded. A table of live cells would have needed a second, compact kind of sum. Merging sorted, encoded sheets needs one live
cell, and the memory is what is billed. The same merge runs on workers, at the gateway, for subqueries and for a cluster that still has old nodes.

**Pricing takes a round of its own.** It runs the very planner that the second round does, and folds nothing. It also tells the gateway which groups have one series, which no home replica can know.
No memory is reserved during that round, and at first nothing bounded it: a replica kept a patch for every run, and the gateway an entry for every group, only to refuse them afterwards. Now each adds up
the least that the fold will cost as it goes, and stops at the budget. That refuses nothing new, but such a refusal cannot say what share would fit.

## Figures

One node with 4 threads and 2 home groups is a sixteenth of 16 such machines. It had 2,500 series of a 1 Hz walk, warm, loaded in bulk. The host was shared, at a load of about 100 on 32 cores, so waits are rough.
The range is a day that begins in the middle of a cell, as Grafana's do. Medians of 5:

| Request | Wait, ms | CPU, ms | Bill | Bill × 16 |
|---|---|---|---|---|
| Each series' sums of 10 minutes, as before | 96 | 151 | 6.3 MB | Refused |
| One line | 65 | 125 | 127 KB | 2.0 MB |
| The same, on the edges of cells | 64 | 95 | 11 KB | 0.2 MB |
| One line of `mean`, `min` and `max` | 118 | 210 | 144 KB | 2.3 MB |
| One line of 1 minute, from the slices | 381 | 1,202 | 580 KB | 9.3 MB |
| One line of `time_weighted_mean`, from every point | 321 | 1,039 | 764 KB | 12 MB |
| 125 sites | 96 | 145 | 2.9 MB | Refused, see below |

For 90 days of 100 series by the day, it took 12 ms of CPU and was billed 15 KB; by Vienna's days, which need the level of 30 minutes, 22 ms. Times 400, that is at most 6.2 MB, and 0.08 or 0.14 s of 64 cores.

On 5 nodes with 1,250 series and 8 minutes of live writes, one line moved 65 KB where each series' moved 3.2 MB. With a node paused, the same snapshot gave the same bytes in at most 0.21 s.

**A wrong guess.** The first batches were of one file each. A bulk load had put the day in 239 files, so the line of 1 minute was billed 8.4 MB, which is 134 MB for the fleet. Files of one time
share their holders, so batches now go by holders and time: 580 KB.

**Beside influxd 1.6.7,** on a day of 16 turbines at 1 Hz, 3 nodes against one process, 4 threads each. CPU ms, from `go test ./internal/e2e -run TimeBesideInfluxd -beside-turbines 16 -v`, which has the statements:

| Statement | Shardline | influxd |
|---|---|---|
| `sum`; `cumulative_sum`; `bottom` by a tag | 3.6-5.0 | 280-350 |
| `difference`, `non_negative_derivative`, `moving_average` or `sqrt` of an aggregate, for each turbine | 6.3-6.5 | 308-363 |
| `mean` of 1 minute, for each turbine | 23 | 563 |
| `elapsed`; `derivative`, of one raw series | 32; 38 | 207; 540 |
| `integral` of one series | 1.8 | 23 |
| `stddev`; `median`, for each turbine | 27; 143 | 1,327; 1,507 |
| `percentile` of all turbines together | 760 | 2,097 |
| `mode`; `distinct`; `top` | 31; 30; 31 | 2,387; 673; 667 |
| A condition on the field; on another; on raw rows | 17; 22; 14 | 463; 434; 420 |
| A subquery of means; of raw differences | 6.7; 363 | 322; 1,587 |

Stored levels flatter the first two rows. The shared `percentile` is the weakest: its histograms are sorted again at each merge.

## Same bits

- Squares are added as three exact products of 26-bit halves, and the variance is formed in integers, so an offset of 1e15 costs no digit.
- An integral adds each trapezoid exactly. Only the value where a line crosses a window's edge is rounded, and that depends on two points and the edge, not on where a stretch ends.
- Every order of items is total. Even 0 and -0 at one time have a winner.
- Go's `math.Exp` uses fused multiply-adds if the processor has them, and the compiler fuses the series of `Sin` and others on ARM64. So `base/portable` has its own, in pairs of floats. A digest of 50,000 results is the same under QEMU.

## What influxd taught

The first 3,000 generated statements differed in 217. One cause was ours: a transformation in a subquery looked back past the outer range, and so made a row before it. The others that were examined
were faults or accidents of InfluxDB 1.6, which `docs/reference/influxql.md` lists and the generator now avoids. Then 10,000 statements of another seed agreed.

InfluxDB's integral of a group joins the points of different series. We add each series' integral, since that is a fleet's energy, and the zigzag could not be reduced where the points lie.

## What falls short

- **Many groups.** A site's turbines hash to many home groups, and each sends a sheet. 2,000 sites of 20 turbines at 10 minutes would move about 100 MB, and are refused. Hourly windows would fit.
- **A subquery's rows come to the gateway.** A mean for each turbine, summed outside, stops at about 8,000 turbines for a day of 10 minutes.
- **A rank of many points in one window** is refused past 1.5 million. A second round that narrows a histogram would lift that.
- `distinct`, `mode` and filtered rows cannot be priced from the manifests. Bounding them by their points would refuse `distinct(state)` over a month, so they get 16 MiB and are stopped there.
- The aggregate of each series keeps its own path, which rolling upgrades and neighbours need. It has two rounds, and bills a third as much for a sum.

## How it works in 0.7.0

### The rounds of a fold

A fold takes up to three rounds.

1. A replica of each home group sorts its series into the sets, and divides them into **stretches**, each of which is a run or a head. It answers with the size of each set.
   The gateway refuses a fold that needs more memory than the budget. It also refuses one that could not end within its timeout on half the cores of each node, or on two if that is more.
2. The replica folds the stretches that it has itself. Those are the heads, and the runs whose [levels](../docs/internals/grid.md) fit the request's windows. It lists the other stretches by their holders, at about 7 bytes each.
3. A holder of each list's slices folds them, from their summaries if those are enough, and otherwise from the raw points.

Some functions need more than stretches that merge in any order.

| If the fold needs | Then |
|---|---|
| A set for each series | The replica checks the budget itself, and does round 2 at once if that is slight work, as it is for last values. Windows that lie wholly inside a stretch are rounded there |
| Lines that are [cut or added up](../docs/reference/totals.md) | The gateway first lists the series, and their twins unless the selectors bring those anyway. A field's text and stale markers are read beside it, and a stretch also reports a cut before its first point or after its last |
| A median or percentile of a single series | Runs that overlap are one stretch. Windows that lie wholly inside a stretch are finished there, and only their results travel |
| A condition on another field | The overlapping runs of all its fields are one stretch, which one node reads |
