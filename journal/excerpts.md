# Excerpts: further copies that follow popularity

**Never in a release.** They won on one host, and [lost to stripes at full size](#why-they-lost). `experiments/lost/excerpts.patch` has the code, tests and rules. It applies to `d5b9df3d`, and then needs `make generate`.

An **excerpt** is the runs that 16 neighbouring series, a block, have in one slice. It lies on the disk of a **keeper**, which a rule picks among twelve nodes outside the cell. Gateways that see the holders queue wish for it, and use it once its keeper lists it.
Nothing is logged or synced. All of a keeper's excerpts of a block are of slices that one holder has, their **patron**, so no keeper has a whole series.

## The problem

In the [large target](where-the-time-goes.md), three quarters of a burst show one farm. Its six nodes were full and twelve idled, and the widest boards waited 5.4 s. [Helpers](helpers.md) that fetched pages during the burst lost to the links, so the bytes must move before it.

**Why a gateway's [own copies](popular-series.md) do not help.** These figures follow from the code and the target's sizes. The farm has about 3.5 GB, and each gateway would need all of it.
Their share of 16 GiB is 1.25 GB, and a node that is short of cache keeps a 64th of that, with no run over 1.2 MB. A run of four weeks has 5 MB, and pays for itself after 300 charts at one gateway. A burst brings that gateway about 1.5.

**What a burst costs the cell.** `cells -trials classes` ran once on a busy host, with four days at 1 Hz in windows of a day. Its one gateway had begun to copy runs, so the figures are rough and low.

| Boards | 1 hour | 1 day | 2 days | 4 days | 4 days by 200 |
|---|---|---|---|---|---|
| Share of all, % | 35 | 39 | 10 | 11 | 5 |
| The cell's CPU ms for one | 10 | 22 | 29 | 34 | 75 |
| Share of the cell's CPU, % | 16 | 38 | 13 | 17 | 16 |

So copies of old history alone would leave much of the work in the cell, and all of that on the three holders of the present.

## Options

| Option | Outcome |
|---|---|
| More memory for each gateway's copies | Not built. The farm would be moved and cached twelve times |
| More holders in the group's list | Not built. They need the leader's word, and would be a second kind in repair, removal and backups |
| Whole files on idle nodes | Not built. A seal's file has thousands of series that nobody charts, and a span's file is too coarse to share out evenly |
| One keeper for all of a series | Built first. The series is then one piece, and the simulation's p99 was 113 to 203 ms. But no node may store a whole long series |
| **A keeper for each block and patron** | A series has as many pieces as before, and a keeper has no more of it than one holder |

**When to copy** is renting or buying again. A missed run earns 64 KiB, which is about what its sampling costs in bytes copied, and eight times that in a rush. We did not tune those.

## Numbers

**Real nodes.** `cells -nodes 18 -window 96h -trials burst -bursts 600,600,900 -period 15s` ran on a quiet host of 32 cores, three times in turn. Each node had one core and 64 MiB of cache, and all shared a disk. Each cell had a farm of 240 `mix` series over 16 days.
The calm had 90 boards a second, and 135 in the last period. All 303 checked lines were exact. This was before series of few points were left in their cell, and before short heads went to their runs' owners.

| | p99, ms | Failed in the period | Busiest node over the mean | Calls a board | CPU-s of the period |
|---|---|---|---|---|---|
| First burst of 600: without | 4,820; 3,464; 3,126 | 96; 77; 84 | 2.11 to 2.37 | 4.3 to 4.5 | 93 to 111 |
| With excerpts | 3,323; 3,896; 3,341 | 57; 47; 103 | 2.01 to 2.24 | 4.4 to 7.0 | 101 to 114 |
| Second, 15 s later: without | 3,254; 2,467; 2,567 | 61; 28; 28 | 2.15 to 2.28 | 4.5 to 4.7 | 97 to 105 |
| **With excerpts** | **983; 1,036; 728** | **0; 0; 0** | 1.22 to 1.26 | 12.6 to 14.1 | 125 to 131 |
| Third, of 900: without | 3,595; 3,950; 3,435 | 294; 316; 338 | 1.91 to 2.09 | 3.7 to 3.9 | 126 to 128 |
| With excerpts | 1,929; 2,034; 1,862 | 143; 90; 105 | 1.13 to 1.18 | 11.9 to 12.9 | 161 to 170 |

In the third the nodes used four fifths of all their cores.

**The simulation** has 18 nodes of two cores, and bursts of 4 s on one farm. This is one seed, with the first design's single keeper.

| Boards a second | First burst, 260 | Second, 260 | Third, 260 | Fourth, 380 |
|---|---|---|---|---|
| p99, ms; refused | 1,106; 560 | 203; 0 | 113; 0 | 142; 0 |
| Busiest node | 3.35 | 2.00 | 1.78 | 1.59 |

## Why they lost

The large target ran once with each design, with the same generators and on nodes of its own.

| Two healthy periods; one with a node paused | Excerpts | Stripes |
|---|---|---|
| Worst class's p99, ms | 2,100; 4,000; 5,100 | 1,600; 2,500; 2,300 |
| p99 of a day's boards, ms | 380; 500; 880 | 1,000; 1,600; 820 |
| Busiest node over the mean, in the bursts | 1.91; 2.00; 2.02 | 1.55; 1.52; 1.64 |
| The slowest 1%'s queue for cores, ms | 819; 1,811; 2,793 | 8 to 23 |
| Failed dashboards | 1 | 0 |

With stripes the slowest boards waited mostly to be sent, through the generators' links. With excerpts the farm's cell stayed nearly as full as in the first burst, which had 2.09.
**We did not trace why.** The run did not record how many excerpts there were. Keepers may have been shut out by slices of their own, or the holders may have been too busy to send.
There is one more lead: `TestIdleCellsShareTheNextBurstOnAFarm` had passed 14 seeds, and fails on the patch's base, with 88 boards refused. So a later change in how nodes are chosen may have undone the gain.

Stripes also need no first burst, no further disk and no new kind of file. The two designs merge cleanly and passed each other's simulations, but stripes had left no queue for excerpts to take.

## What they cost

| | |
|---|---|
| Time | It helps from the second burst on. On real nodes 0.9 to 1.0 GB had been copied 15 s after the first began. By its holders' pace, the large target's farm would need about 25 s |
| Disk | One more copy of what is charted, so a third more for such a farm. The real nodes came to 1.6 to 1.8 GB. Their calm queued on single cores too, so the other farms got excerpts as well |
| Bytes | Each excerpt crosses the network once, and again after a merge or its keeper's start |
| Calls | Three times as many in a burst, and 9 to 12 in place of 6 in the calm between. A gateway also calls each keeper at most every 2 s while it charts that keeper's blocks, and every 250 ms in a rush |
| CPU | A fifth to a third more in those periods. Some is for boards that were refused before, and the rest for calls, copying, and pieces that a head no longer joins. We did not separate those |
| Repair | None. A dead keeper's blocks fall back on their holders, and it gets no stand-in |

## Wrong guesses

- **That a cache may hold anything.** The first design put a whole series on its keeper's disk, against a promise.
- **That the idlest holder shows the queue,** as helpers had taught already. The mean of the three is used.
- **That a win on one host would hold at full size.** Helpers had taught that too.
- **That a small rig shows the skew.** With four days of history, gateways and idle nodes used most of the CPU, and the full cell had only 37% of it.

## What they left

- **A farm's first burst is not helped,** nor the first after its keepers have started again.
- **Plans and heads stay on three replicas,** and so do series of few points.
- **A node that holds a slice of a block keeps no excerpt of it.** So stand-ins and exceptions take keepers away.
- **Nothing favours the keeper whose cache has a run,** or the holder. A run that is near the margin is cached on both.
