# Spans

**Stands.** Four windows share their holders, and old ones merge into slices of 4, 16 or 64. [spans.md](../docs/internals/copies.md#spans) has the rule.

## The problem

Twenty years of a series were 1,044 runs that alternated between two sets of nodes. A chart paid for each as a piece, a file and a share of its budget, and 200 series were refused.

## Options

| Question | Options | Choice |
|---|---|---|
| Where does a span lie? | A hash of its own; or where one of its windows lay | The second. That window is its pivot, and its slices are listed under it. Exceptions, cells, stand-ins, repair and backups then needed no new key, and a quarter to a half of the windows stay put at the rise |
| Which window? | The first; the first or second, by side; each part in turn | In turn. The first is always even, and so on one side. With two choices, a side that is too small would borrow the same node each time |
| Four or five nodes | Share too; or not | Not. Any two sets of holders meet there, so two spans of four would give a node eight windows. Merges still apply, and are checked against the real holders |
| What bounds a run? | Its points; or its densest part's rate | The rate. By points, the first six weeks of a paused load at 1 Hz would pass for sparse, and draw the other 58 after them |
| Late points | Seal by window, and merge later; or into the wide span | Into the wide span. One wide run overlaps all narrow runs in its range, so a chart would need them all on one node |
| A dense load into a sparse history | Keep it out of the wide span; or let it in, and cut the span up | The second, for the same reason. The same job serves a retention that was shortened |
| Dense and sparse series in one slice | Cut the slices first; or several merges in one job | Several merges. Each length that a series can reach gets its own slices, so dense points are rewritten once |
| Small disks | Shares in proportion to the disks; or equal shares with a cap | The cap. In proportion, an upgrade would move data between nearly empty disks, and one large disk would serve most cold reads |

Only the chosen designs were built. Small windows no longer share holders 32 at a time from version 7 on, as merges do more for them.

## Numbers

Six nodes on four cores of a busy host. The builds also have this round's changes to plans, formats and JSON, so only the counts of files and runs are the spans' alone.

| Twenty years of 200 `tenminute` series, by `lttb` | While most slices were still weekly | At rest | Target |
|---|---|---|---|
| Copies of slices | about 25,000 | 1,008 | A tenth |
| Runs of a series | 1,044 | 42 | |
| MB moved | 21 | 3.5 | 5 |
| Rounds | not taken | **8** | 6 |
| CPU, ms | 5,900, with the merges | **740 to 780** | 300 |

Those runs have 64,000 points and the buckets 700, and no sieve is made for buckets of five days.

Five years of the same series were loaded by 0.6.1, and a copy was upgraded under 4 dashboards a second. It merged within about 30 s, with no error and 58 lines checked.
The cells are ms of CPU for 200 series at random ends, in three turns of 20 requests. All bodies were equal.

| | 0.6.1 | Now |
|---|---|---|
| An hour | 7.2 to 8.6 | 5.2 to 9.1 |
| A day | 10.5 to 11.7 | 6.8 to 7.7 |
| The grid: 7 days; 90 days; 3 years | 30 to 33; 90 to 108; 1,460 to 1,570 | 15 to 16; 47 to 48; 23 to 27 |
| Aggregates: 30 days by day; a year | 19 to 22; 70 to 74 | 15 to 16; 8 |
| The last value before a time | 5.8 to 6.0 | 4.6 to 5.7 |

`experiments/offload --series 15 --every 4 --days 371 --nodes 1`, one build after the other, with three dashboards each:

| Requests, MB and the slowest ms | 0.6.1 | Now |
|---|---|---|
| A year by `lttb` | 1,551; 82; 2,540 | 885; 40; 2,030 |
| 90 days | 396; 21; 980 | 219; 19; 940 |
| 7 days | 102; 7.4; 630 | 60; 6.6; 600 |
| 7 days on the grid | 4; 0.2; 153 | **8; 1.6**; 131 |
| 90 days on the grid | 0; 0; 9 | **2; 0.1; 254** |

So 200 series would take about 11,800 requests, and the target is 6,000. The grid's extra requests have since been [traced and mended](life-of-levels.md#why-offloaded-charts-went-to-the-store).

## What it costs

- Shares are four times as coarse. With 40 devices on 100 nodes and 13 weeks of history, evening out the disks moved 24% of the bytes, where it moved under 15%.
- A group's history lies on at most 64 sets of holders, and not 256: 142 of 300 nodes, and not over 265.
- Offloaded history is read and written once more after the rise.

## Wrong guesses

- We took a failure of the offloading test for jobs that never end. With windows of seconds, some slice always has just merged or expired, so the store is never free of dead objects. Nor need the nodes ever be free of copies: on one seed each went within 21 s, but the next had always come. So the command [waits for the copies of one moment](bugs/offload_wait_never_ends_beside_merges.md). The test then stops expiry, and wants nothing left once the last point's span is ripe, which took over eight minutes on that seed.
- Steady late points were first left out of a merge by their age. They then kept their windows waiting for ever. Now all slices count as calm after 20 minutes.
- A grid test failed once the holders changed. The cause was [an older fault](bugs/paused_holder_delays_manifest.md) that the former layout had hidden.
- The page's test of outages looked for a device that had lost under six hours, and failed whenever its slices had already merged into 16. It now takes one that has lost at most 16 of its 24. After a wait for the merges, the old form failed and the new one passed twice.

## How it works in 0.7.0

### Pivots

A span lies where one of its windows, its **pivot**, did before [cluster version](../docs/internals/versions.md) 7, when each window had holders of its own. The others move there after the rise, the latest first.
While a span waits to leave all its holders, its new slices join it there, so that overlapping runs stay together.

### The jobs, and what spans meet

With weekly windows a series reaches 64 weeks up to one point in 10 s, 16 weeks up to one in 2.3 s, and 4 weeks up to 1.7 Hz.

#### The jobs

The leader **surveys** 64 windows at a time, latest first, once they have had no new points for a while, or after 20 minutes. It reads their manifests only if the slices' outlines show that there may be work.

Each job is an ordinary [merge](../docs/internals/storage.md#compaction) of about 16 slices, and moves all of a series' runs in the span at once. Series that can reach different lengths get different slices, so a later merge of sparse series reads no dense ones.
The jobs take the turns of other [rewrites](../docs/internals/storage.md#tiers), and `shardline status` counts their slices as still to be rewritten.

#### What spans meet

| What | How |
|---|---|
| Late points | They are sealed into the span of the runs that they lie among, since a query merges overlapping runs on one node. If a seal races a merge, they are moved there at once |
| Merges, deletes, expiry | A wide span is kept like any old window |
| Offloading | A slice is due when its span's last window is. A merge of offloaded slices reads and writes the store once |
| Backups | Each merge makes new files to upload. A cluster at version 6 refuses a backup with wide slices |
