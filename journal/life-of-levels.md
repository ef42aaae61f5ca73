# Spans replace none of the levels' files
Status: current. It goes on from [almanacs](almanacs.md), [levels-kept-once](levels-kept-once.md) and [spans](spans.md).

## The problem

Levels lie in side files, overviews and almanacs, and are trimmed and thinned. We wanted one rule in their place: a file covers a list of slices, such files merge by size, and fine steps drop with age.
We hoped that a span's own side file already did most of that. No step might make the grid 5% dearer than 0.6.1. **The five mechanisms all stay**, as each still gains something.

## What each still gains

`experiments/lost/levels-without-each.patch` switches them off. The figures are from `experiments/offload --nodes 1 --memory 1024 --boards 3`, with histories that end at about the present (`--until`), and `--local` for those on disk.
Each ran once on a very busy host, just after a restart but with a warm page cache. Trust the counts: equal builds differed by up to a third in CPU. Charts are `lttb-time` on the grid. Aggregates were not measured, nor dense series on disk.

| Offloaded: requests, and ms of CPU | MB on the node | 7 days | 90 days | A year | Ten years |
|---|---|---|---|---|---|
| 20 `tenminute` series, 0.6.1 | 6.4 | 2; 5 | 14; 23 | 0; 4 | 0; 8 |
| With spans | 6.1 | 1; 7 | 7; 17 | 0; 3 | 0; 5 |
| No thinning and no almanacs | 8.7 | 2; 11 | 7; 22 | 0; 4 | **25; 64** |
| 20 `uneven` series, 0.6.1 | 3.8 | 4; 12 | 28; 35 | 0; 13 | |
| With spans | 3.4 | 7; 18 | 11; 19 | 0; 4 | |
| No thinning | **9.4** | 4; 19 | 13; 15 | 0; 3 | |
| No thinning and no almanacs | **10.1** | 3; 16 | 8; 20 | **28; 26** | |

| On disk: reads of files and sockets, and ms of CPU | MB of levels | 30 days | 90 days | A year |
|---|---|---|---|---|
| 20 `uneven` series for 385 days, 0.6.1 | 10.8 | | 85; 6 | 254; 16 |
| With spans | 10.6 | | not counted; 6 | not counted; 10 |
| No trimming | **15.2** | | 46; 7 | 91; 14 |
| No overviews | 9.7 | | 62; 9 | 112; **24** |
| 100 of them for 56 days, too young for spans, 0.6.1 | 8.5 | 269; 35 | | |
| Now | 8.5 | 263; 35 | | |
| No trimming | **11.8** | 259; 34 | | |
| No overviews | 7.7 | **300; 40** | | |

The last history stands in for a retention that forbids spans. Its slices take 21.5 MB, and the one before 31.7.

| Mechanism | Why spans do not replace it |
|---|---|
| Almanacs | The last 32 to 48 weeks lie in spans of four, whose sparse runs are too short for the widest steps. Series of over 1.7 Hz have no spans at all |
| Thinning | Without it the nodes keep a quarter of sparse history, and not a tenth |
| Overviews | The last 8 to 12 weeks are still a slice each, and most charts lie there. They gain least for their code: without them a month takes 14 to 16% more reads |
| Trimming | It saves a tenth of a sparse fleet's disk. It goes when overviews do |

## Why offloaded charts went to the store

15 `scada` series for 120 days, once each. The cells are requests and MB.

| | 7 days | 90 days | 90 days by `m4` | MB of levels |
|---|---|---|---|---|
| 0.6.1 | 4; 0.2 | 0 | 0 | 20.2 |
| With spans | 17; 2.1 | 66; 2.1 | 84; 16.8 | 13.3 |
| Slow sensors are spared | 7; 0.5 | 54; 1.9 | 35; 7.3 | 18.8 |
| **And overlapping slices merge** | 2; 0.1 | 0 | 0 | 18.7 |

We had blamed thinning, and that was the smaller cause. Slow sensors used to share a slice with fast ones, which kept it whole, and in a span they have their own.
Thinning now goes by the group's points in the span. One dense run could also have decided it, but would spare a whole sparse fleet.

The larger cause was one series that a load had left in two interleaved runs. The smaller layer had under a quarter of the larger's points, so they never merged, and runs that overlap use no level.
0.6.1 has that rule too, and our guess is that spans tip it by taking the other series out of the smaller layer. The gain is now also counted among just the slices that share series.

On the way, an overview was found to wait for an hour if its last side file took over a second to come from the store.

## The levels of a live window

`waysin -live 30h -fleet lines -devices 2 -each 2 -groups 1 -every 200s -chart-every 5`, two or three builds side by side. Costs are of seals and all that follows them, for a point. Charts are ms of CPU on the grid.

| | CPU, ns | Between zones | To disk | A day | A week |
|---|---|---|---|---|---|
| Three nodes, any holder builds | 1,488 | 15.2 | 51 | 27.1 | 15.5 |
| The nearest holder builds, twice | 1,525; 1,447 | 12.5; 11.9 | 52; 51 | 24.4; 28.8 | 16.5; 16.4 |
| **And none for runs of under 2,048 points** | 1,205 | 6.0 | 26 | 26.7 | 16.1 |
| The same with 4,096 | 1,275 | 6.6 | 27 | 26.0 | 16.6 |
| Six nodes, the nearest holder builds | 1,695 | 12.5 | 55 | 26.4 | 17.1 |
| And none for runs of under 2,048 points | 1,447 | 8.5 | 28 | **39.1** | **23.1** |
| Six nodes again, the nearest holder builds | 1,791 | 12.8 | 55 | 25.1 | 17.0 |
| And the rule as it stands | 1,789 | 14.2 | 53 | 29.4 | 19.8 |

The last row built its levels as the one before did, so we put its 17% down to where the slices happened to lie. That was not checked.
So short runs go without levels only where every replica holds the slice, and need not borrow them. Charts of few points, which allow fewer raw ones, were not measured.
Do not trust all of the gain in disk: those files are about 9 bytes a point, and the posts' bytes halved too, for a reason that we did not find.

Building on each replica was not tried. It takes 55 ns to build 0.3 bytes.

## The design that is left

While a node must work beside 0.6.1, any new kind of file comes on top of the old ones. After that:

1. A file has a list of sources, a least step and a most. A slice's levels are built as two files, fine and coarse. Replicas copy whole files, and take any that covers a slice which they lack.
2. Coarse files of neighbouring times merge by size, and their inputs go. That is the overview, with nothing kept twice, so trimming and reassembly go.
3. A merge leaves out what the slice's age no longer deserves. That is thinning, with no second name for a source. Offloading just drops the fine file.
4. A merge of a whole season joins its runs. That is the almanac, and it still needs the points. On disk it would also help: ten years cost 26 ms there, and 5 from almanacs.

Steps 1 to 3 remove about 300 lines, and add the choice of files to copy. Step 4 removes only the almanacs' own loop.

## How it works in 0.7.0

### When side files and overviews are written

A side file of a past window is written again without the levels that its overview has, if those are two fifths of it, as with sparse series. A replica puts the whole together again for another that lacks it.

A live slice whose runs have under 2,048 points waits a fiftieth of a window, by when the clock has merged it, if every replica holds it.
