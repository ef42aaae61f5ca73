# Helpers for a popular farm

**Taken out before any release.** In a rush, other nodes sampled a cell's series from pages that they read at its holders. That won on one host, and [lost at full size](#why-it-was-taken-out).
A series is sampled by its holders, or by a gateway that has a copy. [Stripes](stripes.md) have since put holders in other cells.

## The problem

In a burst on one farm, wide boards waited 1.5 s while most of 18 nodes idled. Spans made that worse than we had thought: four weeks of a group lie on three nodes, not six.
A gateway's [copies](popular-series.md) pay only after hundreds of long charts, and devices move in minutes.

## Options

| Option | Outcome |
|---|---|
| Standing copies in idle cells | Not built. They need yesterday's peaks, five times the farm's disk to use 18 nodes, and holders of two kinds in repair, removal and backups. Helpers with warm caches are the most that they could give |
| Each gateway reads the pages itself | Best in the simulation, where bytes are free. On real nodes it moved six times the bytes, and was no better than no help |
| One helper for each 16 series, only while the holders have a queue | The holders stay full, as their queue is what sheds the work |
| **The same, for 10 s after a queue, with the gateway as the helper of short series** | Built, and taken out |

The last is in `experiments/lost/helpers.patch`. The others are in `helpers-by-queue.patch` beside it, which applies to `982f786a` and then needs `make generate`.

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
- **That a page moves once.** It does only if the farm fits in the helpers' caches, as it did in both rigs above. Their bytes also crossed no link.

## Why it was taken out

The [large target](where-the-time-goes.md) ran once without helpers, at `e0dee513`, and once with them, at `76c7f6a3`.

| Healthy | p99, ms | Refused | To peers, GB/s | Cores of nodes; of tunnels | Busiest node |
|---|---|---|---|---|---|
| No help | 5,000 | 0.6% | 0.50 | 53; 13 | 1.86 |
| Helpers | 5,200 | 3.0% | 1.75 | 62; 20 | 1.54 |

Not all of that is the helpers' doing. The builds differ in much else, and a move of devices stalled another cell in the second run. Of 58 logged charts of over 3 s in that burst, 31 had their longest call there.
A third run, at `0d12ebbe`, halved the load. Its slowest 1% waited 2.8 of 3.4 s for reads, and 46 ms for cores, while 50 cores idled. From that load on, the holders' links were full, at about 250 MB/s each.

The second run's profiles show the cost in cores. 25,000 series a second were helped, with 50 KB of pages each. We split the tunnels' extra cores evenly between the two ends.

| Cores' time | For a byte, ns | For a series, ms |
|---|---|---|
| A holder reads and samples it | 6.3 | 0.32 |
| **A holder reads and sends it** | 4.9 | 0.24 |
| A helper fetches it, before sampling | 6.6 | 0.33 |

So a holder saves a quarter at best, and the cluster does nearly three times the work. Summaries have made sampling about as cheap as sending its input.
Page reads took no turn among the holders' charts, a long series always had the same helper, and helpers did cache what they read. But a node read 250 MB/s through a cache of 512 MiB, so an unused page stayed about 2 s.
A helped series took 56 to 58 KB in the healthy burst, and still 42 to 61 two bursts later.

**The simulation** shows the same once bytes cost cores in those proportions. Its links are still free. We tried the rule that a holder spends at most a share of its cores on sending pages, and that a gateway which is refused pauses its helping.
Each cell is the p99 in ms and the boards refused, over three seeds, in a burst of 5 s.

| | No cache: 140 boards a second | 260 | All 6 MB of pages stay cached: 140 | 260 |
|---|---|---|---|---|
| **No help** | 694 to 1,046; 12 to 116 | 1,401 to 1,624; 653 to 717 | 999; 98 (one seed) | 1,667; 720 (one seed) |
| Helpers | 2,368 to 2,785; 133 to 176 | 2,793 to 3,387; 670 to 770, and one seed got `unavailable` | 294 to 339; 0 | 526 to 790; 0 |
| 10% of the cores, and a pause of 1 s | 1,444 to 1,511; 70 to 163 | 1,763 to 2,233; 708 to 737 | 294 to 339; 0 | 526 to 1,114; 0 to 24 |
| 2%, and 10 s | 769 to 1,969; 66 to 120 | 1,919 to 2,117; 665 to 737 | 801 to 894; 20 to 60 | 1,392 to 1,934; 562 to 676 |

A share that can fill the helpers' caches within a burst loses where they keep nothing. A smaller one gives up the gain, and still loses a little.
`experiments/lost/helpers-on-a-budget.patch` has this trial. It applies to `6729c8a9`; run `TestExp` with `PB=154`, `RATE`, the seed in `S`, `COLD=1` for no cache, and `MODE` as `none`, `cur` or `budget`.

| Not built | Why |
|---|---|
| Helping only while the holders serve from memory | It would be off at the large target. Elsewhere the first burst must still move the farm's pages, which lost on one host too |
| Helping only series whose sampling costs far more than their bytes | We have not counted how many there are. On average it costs 1.3 times as much |
| Standing copies on idle cells' disks | They move the bytes before the burst, so they are what could work. They are a new kind of holder, as above |

`TestABurstOnAFarmThatNoCacheHoldsMovesNoPages` keeps the lesson. With helpers a board moved 389 KB in its burst, and 33 KB in the calm.
