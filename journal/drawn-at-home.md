# Draw a line of the grid at its replica
Status: current.

## The problem

Dashboards of 200 series over 90 days reached 300 a second on 64 cores, and 200 for `mixed`, where 500 were wanted. Each took about 58 ms of CPU, and each group was called twice.

A line is 7 KB in the compact format. Reading it, and sending it twice under TLS, takes about 15 µs, so the floor for a dashboard is about 3 ms and a few calls. We were at 210 µs a series on one host. A profile gave 44% to the gateway's walk,
and spread the rest over plans of 14 runs a series, their pieces and tasks, and 14 KB of pages that were copied five times. In `mixed`, one smooth sensor in 60 took a detour over the whole chart, which was a third of all CPU.

## Options

| Design | What we found |
|---|---|
| **The replica walks, in the call that plans** | 120 series on four nodes: 27.4 to 18.1 ms, 6.4 to 1.5 calls, and 1.13 to 0.21 MB moved |
| **One border at a window's edge, in place of two** | A line's pages fall from 17.0 to 15.0 KB for `scada`, and from 21.1 to 17.2 for `mixed`. Its walk takes about a fifth less |
| **Borders of up to 2,048 points, in place of 256** | `mixed` has no detour left. Picks take 0.5% more bytes there, and 7% more for `plant`. At 8,192 nothing more was gained |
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

## Wrong guesses

- **We reused a drawing from one group to the next, and nodes died of it.** The last goroutine of its crew wakes the caller and then unlocks, by which time the caller had reset the mutex. The simulation runs one goroutine at a time and cannot see that.
  One host ran for minutes without it, and 16 machines lost four nodes in a minute. Code that shares a crew needs a run on real threads under load.
- The first closed end kept the stored end of a run that was not the chart's last. The property test found that at its 21st seed, once its runs were cut at edges of cells.
- The week's 3.4 reads had been measured with a live end, which has an allowance of its own. A week in the past takes 2.
- A first table of cold reads showed 2 KB for a series. The nodes had restarted, but the page cache had their files.
