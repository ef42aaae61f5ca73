# Merges by the clock
Status: current. It replaces the rule of [storage-layout](storage-layout.md#compaction), and the splits of [merges-in-pieces](merges-in-pieces.md).

## The problem

To keep a series in eight runs, a live week rewrote each point 6.7 times, and a large group copied it 1.3 times more to cut files for its jobs. Seals, merges and their summaries took four fifths of a point's CPU time and of its bytes to disk.

## The periods

The plan was an hour, half a day and the window: three rewrites, but 16 runs in the last day. An earlier measurement had such a day's dashboard cost 30 to 60% more, so we began with one more step.

The figures are from `waysin -live 168h -fleet lines -devices 2 -each 2 -groups 1 -every 200s -chart-every 41`, once each on a busy host, where equal builds differ by about 5%. The three new rows ran on one commit, with merges on each holder and version 4 of the slice. Release 0.6.1 ran earlier.
Costs are of seals and all that follows them, for a point. Dashboards have 120 series, are warm, and are answered in JSON; each cell is ms of CPU for `lttb`, and then for the grid.

| Periods | CPU, ns | To disk | Between zones | An hour | A day | A week |
|---|---|---|---|---|---|---|
| 0.6.1: eight runs | 2,296 | 139 | 82 | 24.7, 28.4 | 64.5, 26.3 | 148, 19.5 |
| 12 h, 2 h, 20 min | 1,596 | 61 | 22 | 24.0, 28.6 | 77.2, 28.3 | 192, 24.0 |
| **42 h, and fifths down to 20 min** | 1,699 | 63 | 22 | 24.0, 29.0 | 76.7, 26.2 | 184, 22.0 |
| 42 h, and thirds down to 10 min | 1,847 | 67 | 20 | 22.9, 30.8 | 70.9, 27.5 | 175, 21.3 |

A further step costs far less than the model said, since seals and their fixed costs are much of the rest. The last row leaves about as many runs as 0.6.1. The chosen one costs 0.94 to 1.08 of it, so most of the distance from 0.6.1 on long `lttb` charts is not in the runs.
Part of it was [going to and fro between leaves and their clock](shared-clocks.md#what-each-step-gained). With that mended, one device and `-every 600s -seal-every 600s -chart-every 23` gave 1.05 of 0.6.1 for a day and 1.13 for a week. That is one run of both at once on a very busy host.
It also gave 1.35 for an hour, which is 1.01 at rest, and 1.01, 1.03 and 1.18 on the grid. The hour is asked first after a seal, so dashboards now wait for half a second of rest.
One run of 36 hours then gave 0.95 for an hour, 1.06 for a day and 1.09 for all of it, and 0.98, 1.11 and 1.10 on the grid. We have not found what the grid's tenth is.
The benchmark ends before the window has gone quiet, so no row has its last merge.

**The rule by itself**, with periods of 12 h, 2 h and 20 min and nothing else new, on four devices: 886 ns against 1,386, 64 bytes to disk against 106, and 38 between zones against 68. Dashboards cost 0.97 and 1.00 of 0.6.1's for an hour, 1.05 and 1.08 for a day, and 1.13 and 1.19 for a week.

## Whose clock

| A slice's time is | Verdict |
|---|---|
| When it was sealed | The state does not have that, and a new leader could not tell |
| The latest time in the window when it came | One forecast would stop the clock for days. Not built |
| The last point of its layer | Built first. A seal's file of future points joined its layer once their time had come, and kept the live points out of their period, so runs interleaved |
| **Its own last point** | Late points fall in old periods, where they are too small to rewrite anything |

A period has passed once a slice of a later one has come, so the rule needs no timer. Only the present window has periods: a backfill would pass through them all within moments. Loads in reverse order had 69 runs until the rule for open periods also covered that whole window.

## Blocks

Files end at multiples of powers of two, so those of two layers nest, and a job needs no record of where the last one ended. In the model of a large group's week, with a seal every 5 minutes, a point is written 4.3 times after its seal, cuts included. With the old rule and 400 seals it was 5.4 times.

We meant to delete cutting altogether, and merge a file that reaches beyond its block whole. The rest of the window's first and last layers then became one run that spanned all the others. Merging only neighbours of similar width avoided that, but coded the points of a bulk load twice.
So such a file is still cut by itself. It is now the exception, and has no state of its own. A block may be twice as large if that saves a cut.

## The disk during a replay

`waysin -backfill 168h -fleet thin -devices 100 -linger 105s`, once each:

| | Bytes to disk for a point | Most in use, MB | Of that, slices; log | At the end | At rest after |
|---|---|---|---|---|---|
| 0.6.1 | 15.7 | 933 | 438; 417 | 414 | 30 s |
| Now | 15.4 | 1,072 | 522; 416 | 623, of which 201 are spare log segments | 30 s |
| Merges wait while a third of a node's slices are new from merges | 15.8 | 1,034 | 477; 417 | 624 | 95 s |

So nothing was gained here. Two devices of `mixed` wrote 39 bytes a point, and had 2.4 times their final disk in use, a third of it log. The third row is `experiments/lost/rationed-merges.patch`: it kept charts slow for a minute more, and saved 4%.
Replaced slices must outlast the snapshots that name them, so one rewrite within 100 s already doubles them. To do better, old snapshots would have to read the merged files.

## How it works in 0.7.0

### Layers, periods and blocks

The slices that one seal or merge wrote for one window are a **layer**. The window of the present merges by the clock. It has four **periods**, and each period has five shorter ones: in a week, 42 hours, 8.4 hours, 100 minutes and 20 minutes.

Neighbouring layers of one period merge if together they are so many times as large as the largest of them:

| The period | Times | So that |
|---|---|---|
| Has passed: a slice of a later period has come | 2 | All its seals merge, and a few late points do not rewrite them |
| Still gets points, or is a window that is being loaded | 8 | Dense series and backfills have few runs too |
| Is a window that has gone quiet | 1.25, in all or among slices that share series | A series ends with one run, as a rule |

A live point is thus rewritten [about five times](merges-by-the-clock.md), and a series has about ten runs in the present window.

In a large group a window's last merge takes hours. So merges end their files at round numbers of series, and a long one goes by such **blocks**, in jobs of 16 to 32 slices. Only a slice that reaches beyond its block, as a seal's may, is first cut up.
Each job is committed by itself, and the next follows from the list of slices alone. A restart or a change of leader therefore loses one job at most. A job never divides a series, so one with billions of points in a window makes a longer job.

Replaced slices stay on disk for over a minute, since old snapshots may still read them. So a merge begins only if it leaves as much spare disk space as the merges of the last 100 s have taken, and half of the disk's reserve more. Only a window with points to purge may use the rest.

One scheduler for each group orders all this work. Merges that keep down a series' runs come first, then rewrites for deletes and expiry, then the jobs of long merges, and then tiers.
