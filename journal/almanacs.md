# Levels that span a season
Status: current. It goes on from [offloading](offloading.md) and [levels-kept-once](levels-kept-once.md). `docs/internals/grid.md` has the rules.

## The problem

200 offloaded series over ten years were refused, since each of their 104,000 runs was billed 560 bytes. A lower bill alone would not have drawn them: the step is 4 days, no level was over a day, and a run of under 1,024 points has none.
So a year of sparse series already took over a second, and the nodes still kept 25 to 28% of their disk for levels.

## Options

| Design | Verdict |
|---|---|
| Levels of 2 to 16 days for each run | A week has two or three such cells, all of them borders with whole outlines. Built, but only for runs of 8,192 points that no almanac has |
| Merge old windows into longer slices | It would help `lttb` too. But retention, late writes and placement all go by windows. Not built |
| Keep the raw points of short runs on the nodes | More disk where there was too much, and the cost still grows with the windows. Not built |
| Join the runs' outlines with no reading of points | Only borders have outlines, so all cells would have to keep theirs. Not built |
| **Take a series' runs in 32 weeks as one run, and build its levels from the store** | Chosen. The builder, the readers and the proof are those of any run |

A joined run is named after its slices' checksums, as a side file is, so nothing has to tell it of a write or a delete. Its price is that a season which grows is read again for each window, 16 times on average. Dense series wait for its end.

`experiments/offload`, with 200 series and nothing cached. Three nodes, MinIO, its proxy and the client shared three cores of a busy host. Cells have the median and the slowest of three dashboards.

| `uneven`, one point in ten, on the grid | Before | Requests | With almanacs | Requests |
|---|---|---|---|---|
| A year, `lttb-time` | 1,198, 1,440 ms | 860 | 84, 85 ms | 0 |
| A year, `m4` | 1,046, 1,239 ms | 828 | 129, 149 ms | 0 |
| Ten years, `lttb-time` | Refused | | 101, 105 ms | 0 |
| Ten years, `m4` | Not tried | | 214, 303 ms | 0 |

## The disk

385 days of `uneven` took 1,209 MB on three nodes, without their logs. Times are of five dashboards, with [preloading](preloading.md).

| Levels that stay | MB | Share | 90 days on the grid |
|---|---|---|---|
| All from 7 minutes on, as before | 298 | 25% | |
| Those, and almanacs | 332 | 27% | |
| **Thinned to four times the points in a cell, and almanacs** | 114 | **9.4%** | 270 to 360 ms, 215 to 250 requests |
| The same, with almanacs from 90 minutes on (`experiments/lost/almanacs-of-ninety-days.patch`) | 190 | 16% | 60 to 90 ms, none |

The last row still had the runs' own picks of 90 minutes and 3 hours, which it would not need. It is the better design if disk is cheap, and misses the tenth.

Thinning by itself slowed 7 days on the grid from 230 to 280 ms to about 400, and 30 days from 210 to 310 ms to about 410. Preloading more than made up for that.
A slice with a dense run is not thinned. Its levels are 5% anyway, and its slow sensors would send a month of `scada` to the store.

**Far sparser series miss the tenth.** With one point in ten, the almanacs alone took 247 MB, against 1,084 before offloading. A year by `m4` shows 56 points of each week, and the median series there has about 200.
An almanac takes under 1 KB for a week of a series, and we would rather pay that than read 520 slices.

## What went wrong

- The first test found [an error of kept lines](bugs/kept_line_splits_a_wide_column.md).
- A series with fewer points than the chart needs all of them, and took its level because it had one. The raw points now come first for such a series.
- A leader that had just started took its peers for silent, and built from the store what it could have copied.
- For a second after a start a node did not use its overviews, so a chart of 90 days took detours for 1.2 s.
- An expired start had its whole season read, only to be counted: 164 MB and 800 ms for a year. It is now 12 to 17 MB and 290 to 420 ms.

## Leads

1. That count still opens each slice of the season, which is 250 of its 300 requests. The plan could bring the counts of the runs that expiry does not cut.
2. A late write has its slice rewritten, so all the series in it lose their joined runs until that is offloaded again. Their season is then read from the store. Names by the runs' own checksums would spare the others.
3. Aggregates do not use almanacs, so those of sparse series over years still read the store.
4. Building reads through the cache on disk, and pushes out what charts have read.
5. Planning still goes through every run, which is the part of a chart that grows with its windows.

## How it works in 0.7.0

### Thinning, and when an almanac is built

Levels stay on the nodes when their slices leave, so they must take little space. An [offloaded](../docs/internals/offloading.md) slice keeps only its levels of 7 minutes and more. If no run of it is **dense**, with 262,144 points a window, it is also **thinned**: a run keeps picks only with 64 points for each cell of its span, and extremes and sums with 128. It keeps no picks of 6 hours and more.
The slice of a [wide span](../docs/internals/copies.md#spans) is spared if a quarter of the group's points there lie in dense slices.

Steps of 6 hours and more, which at 1,500 points begin at half a year, are served by **almanacs**. Each has one group's offloaded slices in a **season** of 32 weeks. It takes all of a series' runs there as one **joined run**, and has the levels of that.
A joined run of up to 7,168 points keeps them all, and only the levels with 8 points in a cell. So ten years meet 17 runs and no store, however sparse the series is.

The group's leader builds an almanac from the store, about 8 s after the last due slice of its season has moved, and the other replicas copy it. It reads only the series whose slices have changed.
