# Helpers for a popular farm

**Stands.** In a rush, other nodes sample a cell's series from pages that they read at its holders. [placement.md](../docs/internals/placement.md#cells) has the rule.

## The problem

In a burst on one farm, wide boards waited 1.5 s while most of 18 nodes idled. Spans made that worse than we had thought: four weeks of a group lie on three nodes, not six.
A gateway's [copies](popular-series.md) pay only after hundreds of long charts, and devices move in minutes.

## Options

| Option | Outcome |
|---|---|
| Standing copies in idle cells | Not built. They need yesterday's peaks, five times the farm's disk to use 18 nodes, and holders of two kinds in repair, removal and backups. Helpers with warm caches are the most that they could give |
| Each gateway reads the pages itself | Best in the simulation, where bytes are free. On real nodes it moved six times the bytes, and was no better than no help |
| One helper for each 16 series, only while the holders have a queue | The holders stay full, as their queue is what sheds the work |
| **The same, for 10 s after a queue, with the gateway as the helper of short series** | Chosen |

The losers are in `experiments/lost/helpers-by-queue.patch`, which applies to `982f786a` and then needs `make generate`.

**The simulation** has 18 nodes of two cores, one farm in two spans, and bursts of 5 s. Each cell is the p99 in ms and the busiest node over the mean, for one seed. Each row from the third on adds to the one above.

| Boards a second | 130 | 260 | 380 |
|---|---|---|---|
| No help | 350 at 120, and refusals at 140; 3.3 | Half are refused | |
| Each gateway itself | 72; 1.83 | 107; 1.70 | 142; 1.61 |
| One helper, while there is a queue | 193; 3.09 | 556; 2.23 | 983; 1.81 |
| For 3 s after it | 158; 2.40 | 530; 1.66 | 773; 1.52 |
| For 10 s, by the holders' mean queue; holders help too | | Slowest 410; 1.26 | |
| **Only if the group is popular** (six seeds) | | Slowest 466 to 545; 1.33 to 1.55 | |

After a burst's first second the last row's busiest node has 1.10 to 1.16. Each gateway must first see three of its charts.

**Real nodes.** Eighteen ran on three cores of a busy host, with ten `scada` turbines of four days. The three holders had half a core between them, and the other nodes shared two with the generator. The balancers were off, so that the farm stayed put.
Bursts lasted 20 s, since this rig has a whole farm's bytes to move with a fiftieth of its cores. Each build's larger burst followed its smaller one, and so met warm caches. All checked series were exact.

| Three runs in turn | Boards | p99, ms | Failed | Busiest node |
|---|---|---|---|---|
| No help | 500 | 2,813; 2,243; 2,484 | 3; 5; 2 | 3.1 to 3.2 |
| | 700 | 5,004; 1,793; 4,917 | 36; 1; 21 | 2.9 to 3.0 |
| | 1,400 (two earlier runs) | 5,060; 5,039 | 363; 415 | 2.6 |
| **Helpers** | 700 | 939; 832; 706 | 0 | 1.65 to 1.80 |
| | 1,400 | 1,188; 1,748; 2,219 | 6; 14; 23 | 1.38 to 1.40 |

At 1,400 the helpers' two cores were full too. In one pair of 5 s bursts of 450, with a whole core for the holders, helpers read 0.34 GB and failed 2 boards. Gateways that read for themselves took 2.1 GB and failed 38, and no help failed 43.

## What it costs

- A board in a rush makes 11 to 13 calls, not 7. In the bursts of 700 an hour's chart took 25 to 33 ms at the median, not 16 to 35.
- Cold helpers read about 0.6 GB, for a farm of 0.39. Where that is much beside the holders' cores, it loses: a first burst of 200 in 5 s on this rig had a p99 of 3.4 s, against 1.4 to 2.0 for later bursts without help.
- Plans, heads and charts on the grid stay with the group's three replicas.

## Wrong guesses

- **That a queue is reason enough.** With both cells flooded, 57% of the answered boards went to helpers, which only makes them dearer. A group must now be popular too, and 0 to 10% do.
- **That the share of the last 32 charts would do.** It takes a gateway 0.6 s to see, and boards were refused meanwhile. A streak of two lets 20% of a flood through, so it is three.
- **That the idlest holder shows the queue.** A gateway has seldom heard from all three, and takes the others for idle.

## How it works in 0.7.0

### The rules of a rush

A burst of dashboards is over long before devices could move. So while a cell is in a **rush**, gateways send its series to **helpers**: any nodes of its own cell and the next three. A helper samples all of a series' sealed runs as one piece. It reads the pages that it needs from the holders, and caches them like its own.

| Question | Rule |
|---|---|
| When does a rush begin? | A gateway finds a queue of 20 ms, and twice its own, at the holders of a popular group. That is one with three of its charts in a row, or whose trio or cell has 1.6 times its share of the last 32 |
| When does it end? | 10 s after the last such queue, or once the group is no longer popular |
| Which helper? | All gateways take the same for each 16 series, so a page moves once. A gateway helps itself with short series, and those of which it has [copies](../docs/internals/queries.md#copies-of-popular-runs) |
| What if it fails? | The series goes back to its holders. So it does if the pages would take the chart near its budget |

Charts on the grid, refreshes, aggregates and offloaded slices get no helpers. `shardline_query_series_helped_total` and `shardline_slice_helper_read_bytes_total` show their work.
