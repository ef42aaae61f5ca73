# Stored levels for the grid
Status: current. [drawn-at-home](drawn-at-home.md) changes who walks, and the borders.

## The problem

A 90-day line is 4.5 KB of picks, and 0.3.0 read 1,141 KB for it, or 9,308 by `m4`. With buckets of equal count the floor is
about a fifth of that, since every start has other buckets. On steps fixed to the epoch, a bucket and the next one's mean are known when
a run is written. A prototype had shown that the anchor hardly matters: 1.1 to 2 candidates a bucket cover every walk.

It left open where the summaries live, what happens at a live end and an expired start, and what reading them costs. Those were the decisions.

## The ladder

The prototype's calendar ladder goes from 2 to 5 minutes. That breaks the promise that a range spans 45% as many steps as it has points, which with tiles of 32
needs neighbouring steps within 2.08 times of each other. So does 7 to 15. The ladder is therefore 1, 2, 4, 7, 10, 15, 30, 60 and 90 minutes.

The step depends on the range's length alone, by the worst case of its alignment. Choosing the finest step that fits the range at hand would give up to 2% more
buckets, and would flip the step of a live chart as it slides. A property test found one bug: the test for "fits" overflowed for all of int64.

## Where they live

Only the last of these was built. The others were set aside on arithmetic and on what they would touch.

| Design | Reads for 90 days | Why not |
|---|---|---|
| A section in each slice | 14 to 26, on 13 sets of holders | A new slice format, a rewrite of every file, a full backup. The target is 3 reads |
| A side file at each holder, and overviews as replicated files | 1 to 2 | Overviews need log entries, placement, repair and backup, all for bytes that can be recomputed |
| Summaries keyed by series and time, built once for each point | 1 to 2 | They go stale with every late point, merge and override, and proving that they have not takes the machinery of refreshes, for ever |
| An embedded LSM store at the replicas | 3 to 5 | By estimate 400 ns a point of compaction, twice the whole allowance, and its goroutines break the simulation |
| **A side file for each slice, at its group's replicas, and local overviews** | **1.1, measured** | |

A side file is named after its slice's checksum, so it is right or absent, never stale. That removed every question of consistency: there is no log entry, no change to the manifest, and a backup knows
nothing of it. The price is that a point is summed up again at each merge, and that a group's summaries lie on its three replicas and do not spread with its slices.

**Absent must not look like empty.** The first format left out pages with no points. A reader with another rule than the builder's would then have taken a missing level for a silent sensor.
Every page of a run's span is now written, and the reader demands them all.

## Who walks

The home replica could walk and send only picks. But a live chart's newest runs are too short for levels and lie elsewhere, so the gateway would decode and encode again anyway.
The replica therefore sends pages as they are, and the gateway walks. That moves 16 KB a series at 90 days where the picks are 7, and is half of a dashboard's CPU, so it takes turns on the gateway's cores.

## When the links fall short

The first plan had holders send outlines of the cells in the way. An outline of a convex curve is all its points, so that has no bound. A detour is instead an ordinary chart of a stretch,
resumed from the last pick, which the tail of a refresh already was. It is bounded for any signal, and handles late points, deletes, expiry and missing files alike.

A whole run is passed over if one late point lies in it. Marking only the dirty cells would need each run's span in the plan. Compaction soon merges such points, so it was left.

## What it costs

`go test ./internal/sampling/stitch -bench Level`, for a week of each sensor. The machine was busy, so times are high.

| | Slices, bytes a point | Picks | Extremes | Sums | Building, ns a point |
|---|---|---|---|---|---|
| `scada` | 1.32 | 0.098 | 0.122 | 0.028 | 46 |
| `mixed` | 2.85 | 0.182 | 0.219 | 0.031 | 85 |

The prototype's 40% of the disk came down by three rules: a level needs 16 points a cell and not 4; extremes and sums have 6 steps and not 13, since they merge; and sums need 128 points a cell.
On a six-node cluster with 90 days of `scada`, side files and overviews were 27% of the slices with their tiers. On sparse, uneven series they were 56%, since every level has four borders however short its run is.

Six nodes on one busy host, 200 series, one dashboard at a time, CPU ms of all nodes:

| | 1 hour | 1 day | 7 days | 30 days | 90 days |
|---|---|---|---|---|---|
| `lttb` | 35 | 70 | 197 | 278 | 457 |
| `lttb-time` on the grid | 43 | 43 | 42 | 37 | 52 |
| `m4` on the grid | 36 | 52 | 52 | 52 | 52 |

KB / reads for a series after a restart, with the files' indexes and footers. The 7-day row includes slow sensors, which have no level at that step.

| | 1 day, live | 1 day, past | 7 days | 30 days | 90 days |
|---|---|---|---|---|---|
| `lttb-time` | 36 / 2.3 | 30 / 1.6 | 44 / 3.4 | 22 / 1.2 | 19 / 1.1 |
| `m4` | 40 / 2.3 | 34 / 1.5 | 52 / 3.3 | 53 / 1.7 | 28 / 1.1 |

## The expired start

A 90-day chart under a 90-day retention starts in the middle of a cell, from an anchor that no table has. The allowance was 50 KB and 4 reads more.

| The first detour | KB / reads, in all | |
|---|---|---|
| None: the start is a tile's | 19 / 1.1 | |
| 12 cells, from leaves | 192 / 10.9 | The first version. Stretches did not use sieves, as a refresh's are too short |
| 7 cells, from leaves | 101 / 6.7 | It keeps about five picks, so more series need a second detour |
| 24 cells, from the sieve | 189 / 7.1 | |
| **12 cells, from the sieve** | **123 / 6.2** | About a fifth of the series take a second round |

So it adds 104 KB and 5 reads, which misses the allowance. The floor from leaves is about 45 KB, as a walk joins after 3.4 cells on average and needs one more to look ahead to. Reaching it means asking only after the
stored candidates have come, which is a round more for every such chart. For `m4` the cut cell adds 57 KB and 7 reads. This also means that the levels did **not** make the sieves' support for `lttb-time` redundant: detours use it.

## What still falls short

- **Smooth curves.** Where two weeks meet, a smooth sensor's outline has thousands of points and is not kept. On the `plant` fleet 12% of the series of a 90-day chart thus go to the slices for nearly all of it, and the mean series costs 800 µs, not 140.
  Not built: detours at all borders at once, from guessed anchors; or links across runs, checked against the anchor and the sum that they assumed.
- **Borders are 10 KB of a 90-day series' 17.** Two of the four in each run could go where a step divides the window, for about a tenth of the CPU.
- **Real series at their own pace** mostly have no level for a day or a week, as they have under 16 points a step on average, and are charted from the slices. At 90 days, 92% of the charts had levels and 0.5% took a detour.
- **A large head.** Over five raw points for each of the chart's, the live end is a detour. After a writer caught up 20 minutes at once, a dashboard took 122 ms of CPU until the next seal, against 50.

## Wrong guesses

- The property test passed at its first run, which proved little: two of 19 mutants survived it. One needed a chart with only two cells, and one an expiry that leaves a cell no candidate. Both have a test of their own now.
- `bench` reported wrong answers on the first real cluster. The grid had widened the range to before the history that it had loaded.
- Searching the whole run for each cell's end was a third of building. Searching from the cell's start, with a growing stride, removed it.
