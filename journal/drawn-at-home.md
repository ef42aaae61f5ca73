# Draw a line of the grid at its replica
Status: current. [m4-in-parts](m4-in-parts.md), [scouts-start-early](scouts-start-early.md) and [price-of-levels](price-of-levels.md) follow up its misses, and [later runs](runs/grid-checks.md) checked its answers.

## The problem

Dashboards of 200 series over 90 days reached 300 a second on 64 cores, and 200 for `mixed`, where 500 were wanted. Each took about 58 ms of CPU, and each group was called twice.

A line is 7 KB in the compact format. Reading it, and sending it twice under TLS, takes about 15 µs, so the floor for a dashboard is about 3 ms and a few calls. We were at 210 µs a series on one host. A profile gave 44% to the gateway's walk,
and spread the rest over plans of 14 runs a series, their pieces and tasks, and 14 KB of pages that were copied five times. In `mixed`, one smooth sensor in 60 took a detour over the whole chart, which was a third of all CPU.

## Options

| Design | What we found |
|---|---|
| **The replica walks, in the call that plans** | 120 series on four nodes: 27.4 to 18.1 ms, 6.4 to 1.5 calls, and 1.13 to 0.21 MB moved |
| **One border at a window's edge, in place of two** | A line's pages fall from 17.0 to 15.0 KB for `scada`, and from 21.1 to 17.2 for `mixed`. Its walk takes about a fifth less |
| **Borders of up to 2,048 points, in place of 256** | A settled `mixed` has no detour left. Picks take 0.5% more bytes there, and 7% more for `plant`. At 8,192 nothing more was gained |
| Decode a page in one pass, and check it with vector loops | Within the noise of a busy host. It stays since it is no longer |
| Pass stored picks on without decoding them | Not built. Decoding and encoding are 15% of what is left. It needs blocks of any length in the public format, and a page's candidates are not yet a walk |
| A stored walk across runs, in the overview | Not built. It would save about a third, but is right only while its runs stay neighbours, which is the first summary that could be stale |
| Keep finished lines in a cache | Not built. All 2,400 would fit, so it would win the benchmark and say nothing of a real fleet |

[The first design](grid-levels.md#who-walks) had set the replica aside, because a live chart's newest runs are too short for levels and lie elsewhere. We weighed four answers to that.

- Side files with the raw points of short runs would tax every seal, for series that nobody charts.
- A replica that calls the holders would nest one set of hedges and deadlines in another.
- Sending the picks so far, with a plan for the tail, keeps the second round for nearly every live chart.
- **The gateways' copies of popular runs** already did the job. A replica uses the same cache, and sends the plan as before until it has them. So no request waits for a copy, and the old path, which detours need anyway, covers every failure.

The work now comes before the bill. A new kind of chart therefore reserves 8 MiB, or 20 for `m4`, and each group may fill an equal share. A chart whose lines have all come does not queue a second time.

## On 16 machines

The set-up is that of [0.4.0's figures](runs/figures-0.4.0.md#history-larger-than-memory), with a 64th cached and live writes, at `2d5c649`. Each rate ran once for 7 s, and these answers were not checked.

| 200 series of 90 days, a second | 300 | 500 | 700 | 900 | 1,200 |
|---|---|---|---|---|---|
| `scada`: p99, ms | 93 | 119 | 347 | 410 | A third refused |
| `mixed` | 149 | 225 | 370 | 18% refused | 37% refused |

A dashboard of `scada` takes 29 ms in the nodes and five calls. When `mixed` is refused its machines are 70 to 97% busy, and a third of that is outside the nodes, so the cores are the limit.
For `scada` it is the busiest replicas: 40 turbines fall unevenly into 32 groups, and its nodes used from 26 to 88 CPU-seconds. **That is the price of this design**, since the gateways' work was even. A busy replica could send its plan instead, which was not tried.

The 90-day summaries of all 2,400 series fit in that 64th, so these steps read almost nothing from disk.

| 700 users and the burst: worst class's p99, healthy / paused | Runs on `d37fcb2` to `bccffb7`, each just after a restart |
|---|---|
| `scada`, `lttb-time` | 138 / 139, 102 / 123 |
| `mixed`, `lttb-time` | 138 / 129 (seven generators), 145 / 116 |
| `scada`, `m4` | 224 / 234, 201 / 192, 227 / 239 |
| `mixed`, `m4` | 207 / **307**, 237 / 207, **324** / **272** |

A class has about 45 requests in a period, so its p99 is its slowest. The misses are dashboards of 90 days. All classes together stayed under 180 ms.

**`m4` still takes 1.6 times an hour's CPU** at its dearest range, from 1.4 to 1.8 in 12 runs on eight machines, where 1.5 is allowed. `lttb-time` takes 1.2, from 1.1 to 1.5. The dearest is mostly a day, for which 43% of `scada`'s series are too slow to have a level.
A line of `m4` also has up to 5,800 points to decode and encode. Levels for slower series, or pages that pass through whole, are what is left to try.

**A year at 100 Hz** on 300 nodes, 19 to a machine, took 270, 236 and **95 ms** as the first chart after all had restarted, and 231 by `m4`. Again through the same gateway it took 17 to 63 ms, in two calls. Before three of the four, up to 45 nodes were not
yet ready a few seconds earlier, and each was hedged or had to search for its group. So most of that is probably the start, but we did not separate it. These answers were not checked.

Side files and overviews were 17% of the slices for `scada`, and 13% for `mixed`. Without overviews they are 42% for a week of `uneven`, and 70 to 100% for a run of 20 minutes, which falls to 25 to 31% at six hours.

## Cold reads

KB / reads for a series, on four restarted nodes with nothing in the page cache, directories included.

| In the past | 1 day, across a window's edge | 7 days | 30 days | 90 days, to the present |
|---|---|---|---|---|
| `scada`, `lttb-time` | 43 / **3.6** | 28 / 1.9 | 19 / 1.1 | 16 / 1.3 |
| `mixed`, `lttb-time` | 38 / 3.0 | 22 / 2.0 | 20 / 1.1 | 34 / 2.5 |
| `scada`, `m4` | 47 / **3.6** | 42 / 2.1 | 64 / 2.0 | 32 / 1.7 |
| `mixed`, `m4` | 66 / **3.7** | 41 / 2.2 | 36 / 1.1 | 88 / 5.6 |

One day in seven crosses an edge, and its slow series then read two slices. A day up to the present took 1.6 to 2.7 reads, and a week 2.5 to 4.4, with up to 131 KB for `mixed` by `m4`. The host was busy, so hedges may have doubled some reads.

## The expired start, again

It had added 104 KB and 5 reads, where 50 and 4 were allowed. Logging the caller of each read showed that a detour read the leaves of its 12 cells, 60 KB, and then 41 KB of the sieve as well. KB / reads for a series of `scada`, in all:

| `lttb-time`, with 16 / 1.3 for a start that is not cut | | Rounds |
|---|---|---|
| **Leaves and sieve** | 133 / 5.3 | 2 |
| The sieve alone | 97 / 7.6 | 2 |
| Leaves alone, for 5, 6 and 8 cells | 88 / 6.0, 106 / 6.5, 109 / 5.7 | 3 |

A read costs the disk as much as 32 KB, so the sieve alone is worse, and the shorter detours pay a round for a tenth of the disk's time at best. Nothing changed. The floor from leaves is still about 45 KB. A level of whole outlines would come to about
45 KB and 4.2 reads by arithmetic, for 4% more disk at one step and 10% at all coarse ones. It was not built.

For `m4`, the cut column's leaves were read to find its ends, and then its pyramid too. Scanning the leaves took it from 77 / 6.5 to 60 / 4.8, over 32 / 1.7 for a start that is not cut.

`mixed` is worse: 363 / 7.9 by `lttb-time`, and about 120 / 8.5 by `m4`. Its leaves are twice as large, and its smooth sensor's pages are more than may travel to a gateway, so that one still takes the long detour under retention.

## Wrong guesses

- **We reused a drawing from one group to the next, and nodes died of it.** The last goroutine of its crew wakes the caller and then unlocks, by which time the caller had reset the mutex. The simulation runs one goroutine at a time and cannot see that.
  One host ran for minutes without it, and 16 machines lost four nodes in a minute. Code that shares a crew needs a run on real threads under load.
- The first closed end kept the stored end of a run that was not the chart's last. The property test found that at its 21st seed, once its runs were cut at edges of cells.
- The week's 3.4 reads had been measured with a live end, which has an allowance of its own. A week in the past takes 2.
- A first table of cold reads showed 2 KB for a series. The nodes had restarted, but the page cache had their files.

## How it works in 0.7.0

### A chart at its replica

The newest runs have no levels yet, and may lie on other nodes. The replica **borrows** those that it lacks, in one call to each of the fewest holders, and keeps them among its [copies of runs](../docs/internals/queries.md#copies-of-popular-runs). That moves a few KB a series, once after each seal.

A replica sends the plan in place of a line that needs a detour, exceeds the group's share of the query's memory, has over 20 raw points outside its levels for each that it shows, or lacks a run after 60 ms.
The gateway then takes a second round to fetch the levels and the raw points, and follows the links itself.

`shardline_query_series_total` counts the series of grid charts and of aggregates by what answered: `levels`, `slices` or `both`. `shardline_query_series_drawn_total` counts those that a replica finished,
`shardline_query_lines_resumed_total` those that went on from a kept line, and `shardline_query_borrowing_calls_total` the replicas' own calls, which an answer's headers leave out.
