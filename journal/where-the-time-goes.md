# Where the time goes
Status: current.

**The question.** One host cannot hold the lean target's 32 cores of nodes beside its generators, nor a fifth of the large target. At full size, on separate disks and links, what do dashboards wait for, how far is that from the hardware's limit, and what gives first?

## How it was measured

`wholejob` ran on virtual machines, whose traffic goes through tunnels that use their cores. [benchmarks.md](../docs/internals/benchmarks.md#the-experiments) describes the load.
Waits are the clients', failed requests included. Cores come from `/proc`, each second. The parts of a wait come from the gateways' logs, and the shares of CPU from profiles of all nodes.

## The lean target, at `e0dee513`

Eight nodes were each held to 4 of 6 cores, which had AVX2 but no AVX-512. 40,000 devices posted 3 million points a second. 70 dashboards a second, and 700 more in the first 5 s of each period, asked for JSON of the `mix`: 960 series over 90 days, in 50 GB of files with 2 GiB of cache.
A round trip took 2 ms, one connection carried 165 MB/s, and a disk read 2.9 GB/s. This is one run. All 20,368 dashboards were answered, no write failed, and 1,801 checked series were exact.

| | Took | Limit | How the limit is counted |
|---|---|---|---|
| 200 series of 90 days, healthy: p50; p99 | 200; **690** ms | 64 ms | Four round trips, 8. Reading 175 MB on eight disks, 8, which hides the computing. Sending 7.9 MB, 48 |
| Any dashboard, healthy: p50; p99 | 46; 380 ms | 21 ms | Of 60 series: three round trips, 6; computing, 1; sending 2.4 MB, 14 |
| A post, healthy: p50; p99 | **110; 210** ms | 11 ms | Five round trips (device, leader, follower, and two for the cut), and a sync |
| Cores in a healthy burst | 18.7 | About 5 | 210 dashboards a second of 20 ms: 9 as for an hour's chart, and 1 for each MB. Posts at 308 ns a point |
| Loading 7.3 billion points | **649** s | 123 s | The 3,934 CPU-seconds that it used, on all 32 cores |

The 175 MB, the 20 ms and the 308 ns are estimates from prototypes, on other processors.

| p50/p99, ms | 1 h | 1 d | 7 d | 30 d | 90 d | 90 d by 200 | Target | Posts | Target |
|---|---|---|---|---|---|---|---|---|---|
| Healthy | 41/150 | 45/180 | 60/360 | 78/**520** | 92/**540** | 200/**690** | 400 | 110/**210** | 100 |
| A node paused | 43/150 | 48/210 | 61/390 | 88/**1,300** | 94/530 | 390/**1,100** | 700 | 110/210 | 500 |
| It wakes | 52/200 | 55/260 | 77/**840** | 90/**730** | 120/**1,200** | 300/**1,300** | 700 | 120/210 | 500 |
| An outage is replayed | 86/**610** | 96/**950** | 180/**3,100** | 350/**3,400** | 330/**2,800** | 1,300/**3,400** | 400 | 170/**380** | 100 |
| A node killed | 57/530 | 61/**1,100** | 80/**2,100** | 170/**2,600** | 94/**3,400** | 320/**3,400** | 700 | 140/460 | 500 |
| Its replicas are rebuilt | 61/680 | 67/**1,200** | 93/**2,400** | 150/**2,700** | 130/**2,700** | 380/**3,200** | 700 | 130/330 | 500 |
| It starts again | 65/420 | 69/480 | 91/**1,100** | 120/**1,500** | 160/**1,700** | 310/**1,800** | 700 | 140/350 | 500 |

A post that went to the paused node waited for its device's timeout of 5 s, and is not in that column. The last three periods also bore the seals and levels that the replay left.

| Phase: seconds until nodes had finished | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Loading: taking the points | 72 | 86 | 86 | More work: two nodes took over half of the requests |
| Loading: merging, with tiers | 167 | 361 | 361 | More work: the last did 179 merges, and the median node 65 |
| Loading: levels | 623 | 649 | 649 | Waiting for others. A node builds one file at a time, and at 480 s only two had any left |
| A burst of 5 s, healthy | 5.14 | 5.46 | 5.46 | No node stands out |
| The same, beside the replay | 7.76 | 7.97 | 7.97 | All were full |
| The same, with a node killed | 6.96 | 7.48 | 7.48 | All were nearly full. Two thirds of the slowest boards waited longest for one node |
| Rebuilding a dead node's five groups | 1.5 | 1.5 | 1.5 | Their heads had just been sealed. Slices wait 15 minutes |

| Of 32 cores | Computing | Kernel | Tunnels and the rest | Withheld by hosts | Waiting for disk | Idle | Read, MB/s | To peers, MB/s |
|---|---|---|---|---|---|---|---|---|
| Loading | 4.9 | 1.6 | 0.9 | 0.4 | 0 | 24.4 | 45 | 149 |
| Healthy, calm | 6.6 | 2.1 | 2.0 | 0.6 | 0.1 | 20.6 | 839 | 55 |
| Healthy, burst | 14.8 | 3.9 | 2.4 | 0.4 | 0.1 | 10.0 | 2,097 | 133 |
| Replay, burst | 18.2 | 5.2 | 2.5 | 1.3 | 0.3 | 4.3 | 2,682 | 167 |
| Replay, after it | 17.3 | 5.9 | 2.5 | 1.0 | 0.4 | 4.8 | 1,354 | 242 |
| Killed, burst | 18.3 | 5.3 | 2.6 | 0.4 | 0.1 | 5.3, of which 3.0 are the dead node's | 2,183 | 152 |

| A dashboard's mean ms | In all | Admission | Cut | Gateway | Retries | Transit | Queue for cores | Computing | Withheld | Disk | Encoding, sending | Series | Rounds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Healthy, up to 90% | 36 | 0 | 7.5 | 2.0 | 0 | 12 | 1.5 | 3.3 | 0.7 | 1.5 | 6.5 | 59 | 3.0 |
| Healthy, slowest 1% | 449 | 0 | 12 | 9 | 0 | 28 | **299** | 17 | 6 | 28 | 50 | 177 | 5.1 |
| Replay, slowest 1% | 2,977 | 22 | 22 | 12 | 403 | 43 | **2,340** | 24 | 9 | 44 | 56 | 187 | 5.3 |
| Killed, up to 90% | 64 | 0 | 16 | 2.2 | 0.9 | 13 | 12 | 3.7 | 1.5 | 4.9 | 10 | 60 | 2.2 |
| Killed, slowest 1% | 2,548 | 0 | 23 | 16 | 235 | 33 | **2,083** | 24 | 10 | 57 | 66 | 192 | 4.6 |

The look-up of series is one of the rounds. A typical dashboard mostly waits for messages. **The slowest wait for cores**, in each of five rounds.

| Share of the nodes' CPU, % | Healthy, burst | Healthy, calm | Replay | Killed, burst |
|---|---|---|---|---|
| Sampling leaves | 21 | 17 | 7 | 15 |
| Sampling sieves | 19 | 16 | 6 | 9 |
| Plans, stitching and messages of charts | 16 | 13 | 6 | 10 |
| Reading files | 13 | 11 | 6 | 11 |
| JSON, and sending it | 7 | 5 | 2 | 5 |
| Posts | 9 | 18 | 17 | 13 |
| Transport, scheduler and collector | 13 | 16 | 17 | 14 |
| Seals, merges and levels | 0 | 1 | 24 | 14 |
| Checking late points against slices | 0 | 0 | 14 | 9 |

### What gives first

A second run on those machines raised the load.

| | Worst class's p99, ms | Refused | Posts: p50/p99 | Nodes' cores, in the burst |
|---|---|---|---|---|
| Healthy | 790 | 0 | 99/240 | 17.9 |
| All groups seal as the burst begins | 2,700 | 0 | 120/300 | 25.8 |
| 1.5 times the dashboards | 2,300 | 0 | 130/300 | 24.0 |
| Twice | 6,800 | **53** of 5,973 | 160/410 | 23.9 |
| Three times | 5,900 | **206** of 9,086 | 130/290 | 24.6 |
| On the grid, in compact answers; four times that | 410; 680 | 0 | 76/210; 130/400 | 8.4; 20.9 |
| No dashboards | | | 35/150 | 9.2 on the short tick, where posts take 1.8 beside dashboards |

The cores give first, at about 300 dashboards a second. The burst's 210 are 70% of that, so any four cores that go to a seal, to levels or with a node turn 0.7 s into over 2.
The cure is less work for each dashboard, and background work that really stops. Disks, links and admission are far from their limits.

## The lean target again, in turn with 0.6.1

Eight other machines, with AVX-512, ran these in this order. **The target is still missed**, though faults and replays cost far less. No request failed in any of the six, and all 10,850 checked series were exact.

| Worst class's p99, ms | Healthy | Paused | Woken | Replay | Killed | Rebuilt | Started again | Posts, healthy | Cores in the healthy burst | Read, MB/s | Withheld cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Target | 400 | 700 | 700 | 400 | 700 | 700 | 700 | 100 | | | |
| 0.6.1 | 1,200 | 2,700 | 3,100 | 2,500 | 8,200 | 7,100 | 2,500 | 420 | 19.4 | 5,664 | 2.9 |
| `4ef0bc8c`* | 1,300 | 2,300 | 1,100 | 600 | 1,000 | 740 | 1,300 | 280 | 14.5 | 2,147 | 1.8 |
| 0.6.1 | 1,800 | 2,000 | 940 | 2,700 | 5,800 | 2,700 | 2,100 | 360 | 19.3 | 5,957 | 1.1 |
| `4ef0bc8c`* | 1,300 | 2,900 | 1,700 | 2,100 | 1,500 | 980 | 3,800 | 250 | 15.3 | 2,720 | 3.6 |
| 0.6.1* | 2,900 | 2,000 | 3,600 | 2,900 | 6,800 | 4,100 | 4,700 | 200 | 22.1 | 6,140 | 1.4 |
| `3a4178ba` | 940 | 980 | 1,300 | 620 | 1,200 | 1,100 | 660 | 560 | 17.9 | 3,521 | 2.6 |

\* A host starved one generator of dashboards, whose requests are counted all the same. Without it, the first of these had 560, 810, 690, 510, 1,000, 740 and 1,300.

[Later runs](#the-lean-target-for-070) replace these, which are less alike than we wanted. The generators were changed after the third, and the starved one was taken off dashboards before the last. A class has about 90 dashboards in a period, so its p99 is its slowest one.
The newer builds ran on a history that `76c7f6a3` had loaded, in 584 s against 0.6.1's 645. That build ran once itself, with a tick of 48 ms beside dashboards: healthy, its worst class had 610 ms and its posts 85/240. One dashboard timed out, on a starved generator.
**Posts show no gain over 0.6.1.** In the last run one node lost half of its cores to its host, and both posts and cuts took longer.

| A dashboard's mean ms, at `3a4178ba` | In all | Cut | Gateway | Retries | Transit | Queue for cores | Computing | Withheld | Disk | Encoding, sending |
|---|---|---|---|---|---|---|---|---|---|---|
| Healthy, up to 90% | 81 | 39 | 2.7 | 0 | 21 | 1.9 | 4.5 | 1.1 | 3.2 | 7.1 |
| Healthy, slowest 1% | 570 | 57 | 24 | 8 | 110 | 136 | 30 | 7 | 41 | 153 |
| Killed, slowest 1% | 741 | 29 | 11 | 13 | 55 | 318 | 36 | 11 | 190 | 76 |

Half of the nodes, 90% and all had drained that healthy burst after 5.09, 5.18 and 5.18 s, and the one with a node killed after 5.26, 5.40 and 5.40. Eight to ten cores were idle in both.

**What stands in the way.** No one wait is most of the healthy tail now. A wide board takes four or five rounds, each as slow as its slowest node, and then 48 ms or more to send.
A burst still takes three times the cores of its limit: at `4ef0bc8c` leaves were 21% of the profile, plans, stitching and messages 20%, sieves 14% and reading files 10%. Whether quiet hosts would meet 400 ms is not known.

## The lean target for 0.7.0

**The questions.** Do posts wait 250 to 560 ms at p99, and cuts 39 ms, because of the tick's pacing or because hosts starve machines? And what does the release give in turn with 0.6.1, if all six runs are alike?
One host cannot say, as it cannot hold the nodes beside their generators. The least that can is eight machines for the nodes and ten for the generators.

Before each of the two series below, we kept 18 machines out of 24 to 26, mostly by how little their hosts withheld in 30 s of half load. The worst had lost over 30%. That helps only in part, as the starving moves from one machine to another.

### Posts and cuts, at `357f716c`

The builds ran in this order. Two had a shorter tick beside queries, by `experiments/lost/tick-of-48-beside-queries.patch`. Each run had two healthy periods. No request failed.

| Longest tick, ms | Worst class's p99, ms | Posts' p50 in each period | Their p99 | Mean cut, up to 90% | Cores in a burst; after it | Withheld cores |
|---|---|---|---|---|---|---|
| **96** | 330 | 99; 95 | 220 | 12.6; 7.4 | 12.5; 6.0 | 2.0 |
| 48* | 460 | 84; 80 | 240 | 8.3; 6.8 | 14.1; 7.2 | 3.9 |
| 24* | 510 | 54; 76 | 230 | 6.7; 18.6 | 14.4; 8.9 | 4.9 |
| 48 | 300 | 66; 67 | 160 | 4.2; 5.0 | 13.0; 6.8 | 1.9 |
| 24 | 460 | 44; 52 | 190 | 5.7; 8.0 | 15.9; 8.6 | 2.3 |
| **96** | 430 | 92; 110 | 210 | 6.5; 5.9 | 13.6; 6.3 | 2.1 |
| 48 | 620 | 72; 84 | 220 | 7.0; 9.9 | 14.1; 7.2 | 2.9 |
| **96** | 480 | 95; 120 | 240 | 7.6; 6.6 | 14.1; 6.5 | 2.6 |
| 48 | 610 | 74; 70 | 210 | 6.9; 6.7 | 15.6; 7.1 | 2.3 |

\* These two failed their checks, with 78 and 137 series that lacked points. The fault was the harness's, as told below. The other seven had 7,178 series, all exact.

The last two runs went on to kill a node and rebuild it. The worst class then had 620 and 530 ms on the tick of 96, and 700 and 1,100 on that of 48.

- **The cut's 39 ms came from a starved node.** The pacing is as it was then, and cuts took 6 to 13 ms. In that earlier run the first node lost 2.1 of its 4 cores, and the cut fell to 12 ms as that fell to 0.8.
  Generators with quiet hosts saw posts of 460 and 540 ms too, so their own starving was not the cause. We suppose that this node led the control group, but the records do not say.
- **The other 200 ms are the design's.** A post spends 80 to 100 ms at its gateway, of which half a tick is 48. And a quarter of the devices post within the same 50 ms of every fourth second.
  On a tick of 24 ms, calm seconds had a p99 of 74 to 110 ms without that crowd, and 140 to 170 with it. So no tick that we tried meets 100 ms here.
- **The tick stays.** One of 48 ms takes 30 ms off the median, and little off the p99. It costs about 0.7 cores, and dashboards were slower in two runs of three. After the first run we had thought it a clear gain.

### What was wrong with the harness

| Fault | Effect | Now |
|---|---|---|
| Generators ended 10 s before their nodes | Back to back, they filled in the history of the run before. Their own nodes then lacked 499 to 531 s, which is the time from the loading to that run's end | They wait for the nodes' end |
| The time since the loading was filled in, and not sealed | Heads grew with every run, where real ones are at most ten minutes old. Over the runs above, a burst's traffic between nodes rose from 110 to 258 MB/s. The six runs of the section before had this too | It is sealed before the first post |
| A class had about 90 dashboards in a period | Its p99 was the slowest one | Periods of one name are judged together, also across runs. A single run's fault still has only its slowest |
| Starved generators were found by hand | | The report has each one's withheld time and waits. None is left out |

### In turn with 0.6.1, at `e02c1bdd`

All six runs had the same machines, with AVX-512, and `--periods healthy,healthy,healthy,paused,woken,replay,killed,dead,restarted`. The release ran on a history that `a195a30e` had loaded.
**The target is missed by a little for dashboards, and by twice for posts.** None of 159,719 dashboards or 17.3 million writes failed, and all 13,428 checked series were exact.

| Worst class's p99, ms | Healthy | Paused | Woken | Replay | Killed | Rebuilt | Started again | Posts, healthy | Cores in the healthy bursts | Read, MB/s | Withheld cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Target | 400 | 700 | 700 | 400 | 700 | 700 | 700 | 100 | | | |
| 0.6.1 | 900 | 1,600 | 1,400 | 1,200 | 1,200 | 4,700 | 2,300 | 280 | 16.7 | 5,596 | 1.8 |
| `e02c1bdd` | **420** | 700 | 640 | **1,700** | **1,100** | **820** | 690 | **190** | 13.2 | 3,195 | 2.8 |
| 0.6.1 | 1,900 | 2,200 | 2,200 | 2,700 | 1,500 | 2,000 | 2,700 | 480 | 17.8 | 5,563 | 2.6 |
| `e02c1bdd` | **480** | 540 | **730** | **650** | 700 | 510 | 450 | **200** | 14.2 | 3,406 | 2.1 |
| 0.6.1 | 850 | 4,300 | 1,800 | 1,200 | 1,500 | 3,000 | 1,100 | 220 | 16.6 | 5,954 | 1.3 |
| `e02c1bdd` | **470** | 360 | 330 | 400 | 510 | 480 | 530 | **200** | 13.5 | 3,083 | 1.8 |
| 0.6.1, all three together | 1,400 | 3,000 | 1,900 | 2,600 | 1,500 | 4,600 | 2,500 | 360 | | | |
| `e02c1bdd`, all three together | **460** | 610 | 670 | **650** | **760** | 700 | 580 | **190** | | | |

| Posts' p99 in all three runs, ms | Paused | Woken | Replay | Killed | Rebuilt | Started again |
|---|---|---|---|---|---|---|
| Target | 500 | 500 | 100 | 500 | 500 | 500 |
| 0.6.1 | 250 | 410 | **270** | 260 | 240 | 290 |
| `e02c1bdd` | 200 | 220 | **260** | 370 | 310 | 280 |

Posts beside a killed node, and its rebuilding, are worse than in 0.6.1. That comes from the first run, which had 480 and 470 ms; the others had 190 to 210. A post that went to the paused node waited for its device's timeout of 5 s, and is not in that column.
In each run a host withheld 15 to 39% of one generator of posts, and in three 11 to 21% of one of dashboards. Their requests are counted. The replay's 1,700 ms came in a burst in which one node lost 60% of its cores.
These figures do not compare with the section before's. 0.6.1's are better too, so we put the difference down to the harness and the hosts.

| A dashboard's mean ms, at `e02c1bdd` | In all | Cut | Gateway | Retries | Transit | Queue for cores | Computing | Withheld | Disk | Encoding, sending | Series | Rounds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Healthy, up to 90% | 30 | 5.3 | 1.7 | 0 | 12 | 0.5 | 2.4 | 0.5 | 1.7 | 5.4 | 60 | 3.0 |
| Healthy, slowest 1% | 255 | 11 | 12 | 3 | 51 | 33 | 23 | 6 | 40 | 73 | 184 | 4.7 |

**What stands in the way.** Boards of 200 series over 90 days set the healthy figure. They take 140 to 160 ms at the median and 460 at p99, against a limit of 64.
The cores are no longer short: 13 to 14 of the 32 idle in a healthy burst. Half of a slow board's wait is transit and sending, through tunnels on machines of which the worst lost 8 to 36% of its cores in each burst.
Next would come fewer than five rounds for a wide board, and answers smaller than 7.9 MB, which the grid already has. Whether quiet hosts would meet 400 ms is still not known. Posts would need a round of the logs so cheap that a busy cluster can keep a short tick, and quicker work on the crowd of every fourth second.

The large target was not run again, and never beside 0.6.1.

## The large target, at `e0dee513`

Eighteen nodes of 8 cores, with AVX-512, took 10 million points a second into 10 million series. Their tunnels shared those cores. Of each burst of 2,000, three quarters showed one farm.
The history fell short of the target's, for lack of disk: 30 days of the `mix` for 7,200 series, 3 years of slow sensors for 800, and 20 years of ten-minute statistics for 800. That is 20 billion points.
The balancer was still moving devices 16 minutes after the loading began, so the run began during a move.

A host starved one of the five generators of dashboards, whose answers then took up to a minute to send. Its requests are left out below; with them 5,577 of 90,939 failed. All 2,449 checked series were exact.

| p50/p99, ms | 1 h | 1 d | 30 d by 200 | 3 years by 200 | 20 years by 200 | Target | Posts | Failed dashboards |
|---|---|---|---|---|---|---|---|---|
| Healthy | 90/2,200 | 91/3,000 | 440/8,000 | 740/7,900 | 580/6,000 | 500 | 160/870 | 58 of 9,286 |
| A node paused | 64/1,300 | 67/1,800 | 1,200/9,300 | 1,400/8,100 | 1,200/9,600 | 1,000 | 140/320 | 81 of 7,361 |
| It wakes | 71/1,400 | 76/1,800 | 570/7,200 | 470/6,800 | 940/6,800 | 1,000 | 150/390 | 114 of 9,319 |
| A replay, of 15 million points a second | 89/1,600 | 94/2,000 | 720/6,600 | 640/6,300 | 910/11,000 | 500 | 170/760 | 98 of 9,326 |
| A zone is lost | 97/3,300 | 110/4,100 | 1,800/9,600 | 1,900/7,900 | 2,100/11,000 | 1,000 | 170/420 | 290 of 9,252 |
| Its replicas are rebuilt | 120/5,200 | 130/8,900 | 1,900/6,800 | 2,200/11,000 | 1,800/11,000 | 1,000 | 170/720 | 557 of 9,259 |

**Every figure for dashboards misses, because one cell is full.** At the end of the healthy burst three of the popular farm's nodes had 1,100 to 1,500 calls queued each. The twelve nodes of the other cells had none, and 53 of the 144 cores were idle.
Of the slowest 1%'s 4.8 s, 2.8 were the queue for cores. The hosts withheld 23 cores then, and 8 to 18 in later periods. The burst took 9.3 s to drain on half of the nodes, 10.0 on 90% and 10.1 on all.
The lost zone's replicas were rebuilt in 10, 23 and 27 s. When it fell silent, 53 posts tried only its nodes for 30 s, and were sent again.

### Helpers that read through full links, at `76c7f6a3` and `0d12ebbe`

Idle nodes now sampled the popular farm's series from pages that they read at its holders. That spread the cores' load, from 1.9 to 1.5 times the mean, but **it made the waits no shorter**, and 3% of healthy dashboards were refused where 0.6% had been.
A second run stepped the load. The hosts withheld 20 to 29 cores, and a move was under way in both.

| Dashboards | p99 of all, ms | Refused | Slowest 1%: waiting for pages | For cores | To peers in the burst, MB/s | Idle cores |
|---|---|---|---|---|---|---|
| A quarter | 630 | 0 | 223 | 3 | 685 | 75 |
| Half | 2,900 | 0 | **2,840** | 46 | 1,438 | 50 |
| Three quarters | 5,100 | 160 of 8,710 | 2,872 | 1,110 | 1,533 | 47 |
| All | 5,800 | 650 of 11,578 | 2,042 | 1,232 | 1,621 | 39 |
| All, on the grid | 400 | 0 | 10 | 5 | 496 | 78 |

From half the load on, the traffic between nodes hardly rose. So the holders' links, which carried about 250 MB/s each, had become the limit.

**A move stalled its groups.** To move one farm's history, the balancer took along 2 million live series. Their unsealed points stayed in tombstones, and a group was held for seconds while its state was encoded. Four nodes reported themselves stuck.
With the zone lost, one such group had no leader for about a minute, and 1,682 posts failed after 30 s of tries. They were sent again, and all 2,484 checked series were exact.

### Without helpers, and with the balancer at rest, at `3a4178ba`

The same machines were loaded again, and the balancer came to rest after 17 minutes. The hosts now withheld 17 to 40 of the 144 cores, and over 40% of one of the popular farm's nodes. This is one run, with every generator counted.
**The target is missed by ten times.** 1,766 of 84,780 dashboards failed. No node was stuck, no group needed an heir, and all 2,901 checked series were exact.

| p50/p99, ms | 1 h | 1 d | 30 d by 200 | 3 years by 200 | 20 years by 200 | Target | Posts | Failed dashboards |
|---|---|---|---|---|---|---|---|---|
| Half the dashboards | 87/680 | 93/810 | 490/1,500 | 460/1,500 | 530/1,500 | | 160/390 | 0 of 5,729 |
| Healthy | 92/810 | 94/1,100 | 540/5,100 | 550/5,100 | 810/5,400 | 500 | 170/410 | 4 of 11,781 |
| A node paused | 110/1,600 | 110/2,600 | 1,200/9,000 | 1,100/8,400 | 1,300/8,500 | 1,000 | 190/570 | 219 of 9,193 |
| It wakes | 110/1,600 | 110/2,600 | 1,100/7,600 | 840/7,300 | 1,100/6,000 | 1,000 | 190/470 | 265 of 11,562 |
| A replay, of 10 million points a second | 110/1,200 | 120/2,300 | 800/5,500 | 850/5,400 | 1,200/5,900 | 500 | 200/400 | 221 of 11,549 |
| A zone is lost | 190/2,600 | 210/5,200 | 2,000/11,000 | 2,300/11,000 | 2,300/11,000 | 1,000 | 310/780 | 494 of 11,753 |
| Its replicas are rebuilt | 88/2,100 | 93/3,700 | 720/6,900 | 1,200/6,300 | 1,400/6,400 | 1,000 | 180/450 | 289 of 11,603 |

As the zone fell silent, 34 posts tried only its nodes for 30 s. The paced rebuild took 53, 67 and 68 s on half, 90% and all of the nodes, where it had taken 27.

**What stands in the way.** The healthy burst drained in 8.0, 8.9 and 9.3 s. At its end the popular farm's six nodes had 2,700 calls queued, and the other twelve had 50, with 43 cores idle.
Those six read 4.7 GB/s, and the slowest 1% spent 1.8 of their 3.5 s on reads and 1.1 in the queue for cores. We did not separate the disks' own time from the wait to go on after a read.
Fetching that farm's pages during the burst lost to the links, so its copies would have to be in other cells before the burst begins. On the grid the same load had a p99 of 400 ms.

## Both targets for 0.8.0

**The questions.** On separate machines, whose hosts starve now one and now another, do the slowest dashboards still wait for the slowest node? And does a burst on one farm now reach the twelve nodes outside its cell, without filling the links?
One host has neither the links nor the cores. The least that can answer is the lean target's 18 machines and the large one's 33.

No machine was picked for a quiet host. The hosts withheld up to 46% of a lean node's cores in a burst, and up to 64% of a large one's. So these figures do not compare with those above.

### The lean target, in turn with 0.7.0

Each build ran on a history of its own, with `--periods healthy,healthy,slow,paused,woken,killed`. The new one was `fcb85e43`. None of 105,291 dashboards or 11 million writes failed, and all 9,077 checked series were exact.

| Worst class's p99, ms | Healthy | A slow node | Paused | Woken | Killed | Posts, healthy |
|---|---|---|---|---|---|---|
| Target | 400 | 1.25 times that | 700 | 700 | 700 | 100 |
| 0.7.0 | 480 | 460 | 860 | 450 | 380 | 190 |
| `fcb85e43` | 810 | 4,100 | 1,400 | 1,500 | 2,100 | 210 |
| 0.7.0 | 700 | 900 | 950 | 1,200 | 630 | 270 |
| `fcb85e43` | 530 | 780 | 720 | 1,200 | 680 | 140 |
| 0.7.0 | 710 | 1,100 | 1,100 | 920 | 640 | 250 |
| `fcb85e43` | 730 | 860 | 520 | 610 | 800 | 150 |
| 0.7.0, all three together | 640 | 950 | 860 | 920 | 590 | 240 |
| `fcb85e43`, all three together | **680** | **1,300** | **1,200** | **1,400** | **1,300** | **180** |

An earlier build, `3a5b1ea0`, ran once before those, and had 410, 610, 620, 570, 810 and 150. The 4,100 ms were spent sending.
**Posts waited half as long at the median, and dashboards gained nothing.** A burst took two to three cores more, which were the short tick's. So the tick is [now long while queries fill a node](short-tick-beside-queries.md#a-burst-needs-those-cores). That took the cores back, and a third off the healthy p99, within one run.

One more pair then ran with that rule, while in every burst some node lost 40 to 62% of its cores. **It shows no gain.** Nothing failed, and 2,955 checked series were exact.

| Worst class's p99, ms | Healthy | A slow node | Paused | Woken | Killed | Posts, healthy | Withheld cores in the bursts |
|---|---|---|---|---|---|---|---|
| `4f56375a` | 1,800 | 3,800 | 2,300 | 1,700 | 2,500 | 340 | 3.5 to 5.7 |
| 0.7.0 | 1,400 | 1,400 | 1,400 | 1,800 | 2,500 | 320 | 2.5 to 3.4 |

| A dashboard's mean ms, healthy, in the second pair | In all | Cut | Gateway | Retries | Transit | Queue for cores | Computing | Withheld | Disk | Encoding, sending | Rounds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.7.0: the slowest 1% | 428 | 28 | 20 | 0 | 62 | 71 | 37 | 12 | 66 | 129 | 4.5 |
| `fcb85e43`: the slowest 1% | 316 | 7 | 16 | 27 | 29 | 79 | 28 | 7 | 25 | 97 | 3.6 |

A round less halved the transit, and the [deeper reads](busy-cores-and-idle-disks.md) the wait for disks. The limit of such a board is still 64 ms.

### One host, in turn with 0.7.0

[Three short pairs](slow-machines.md) ran on a quiet host, before stripes. These three had periods of 32 s and `29cf54f6`, which lacks the long tick in bursts. Their host was not quiet. No write failed, and all 5,335 checked series were exact.

| Worst class's p99, ms | Healthy | A slow node | Two | Twice the dashboards | Paused | Woken | Killed | Posts, healthy | Failed dashboards | Seconds that the cores waited for the host |
|---|---|---|---|---|---|---|---|---|---|---|
| Target | 150 | 1.25 times that | | 400 | 300 | 300 | 300 | 30/100 | 0 | |
| 0.7.0 | 3,900 | 3,000 | 7,400 | 6,600 | 1,800 | 910 | 2,500 | 230/1,100 | 253 | 2,278 |
| `29cf54f6` | 200 | 740 | 630 | 2,000 | 2,200 | 2,700 | 4,400 | 29/130 | 0 | 923 |
| 0.7.0 | 570 | 530 | 750 | 5,500 | 5,200 | 3,200 | 7,800 | 93/290 | 46 | 929 |
| `29cf54f6` | 190 | 1,100 | 580 | 5,100 | 1,200 | 240 | 1,300 | 32/160 | 15 | 468 |
| 0.7.0 | 240 | 570 | 770 | 3,900 | 350 | 590 | 410 | 76/180 | 0 | 235 |
| `29cf54f6` | 430 | 590 | 1,800 | 5,100 | 3,000 | 360 | 1,200 | 35/200 | 23 | 842 |

The figures mostly follow the host. Two things hold in all three: posts waited under half as long at the median, and the run took more CPU, by 9% at the median.
**With one slow node, no run of the new build came within 1.25 times the healthy p99.** The slowest boards then queued for 150 to 270 ms, and lost 40 to 140 to calls that were repeated. The final build has not run on one host.

### The large target, at `fcb85e43`

[Stripes](stripes.md) and [excerpts](excerpts.md) first ran against each other. Stripes then ran once more, on a new history and with 24 generators in place of 15. Their [later fix](bugs/backfill_shares_only_an_anchor.md) has not run at this size.
The loading was ended after 16 minutes, when about 1% of it still lacked tiers. **None of 91,184 dashboards failed, where 2.1% had,** and all 4,675 checked series were exact. 39 posts timed out on the lost zone.

| p50/p99, ms | 1 h | 1 d | 30 d by 200 | 3 years by 200 | 20 years by 200 | Target | Posts |
|---|---|---|---|---|---|---|---|
| Healthy | 61/440 | 61/410 | 200/840 | 220/1,200 | 260/1,100 | 500 | 63/280 |
| Healthy again | 60/2,700 | 61/2,600 | 200/5,300 | 230/4,300 | 280/3,500 | 500 | 71/280 |
| A node paused | 59/660 | 60/670 | 200/2,200 | 220/970 | 310/1,200 | 1,000 | 69/390 |
| It wakes | 60/850 | 66/1,100 | 200/2,200 | 250/2,500 | 300/1,500 | 1,000 | 87/440 |
| A replay, of 18 million points a second | 62/910 | 66/990 | 230/2,100 | 260/1,200 | 320/4,300 | 500 | 150/540 |
| A zone is lost | 160/1,400 | 170/1,500 | 470/3,000 | 370/3,400 | 560/4,000 | 1,000 | 240/800 |
| Its replicas are rebuilt | 74/790 | 80/780 | 460/2,200 | 410/2,100 | 590/2,800 | 1,000 | 120/510 |

| Seconds until nodes had finished | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|
| A burst of 5 s, healthy | 5.13 | 5.27 | 5.89 | Its host withheld a third of that node over the run |
| The next | 10.14 | 10.33 | 10.33 | All waited to send. One generator had a p99 of 4,000 ms over the run, and the other eleven 1,100 to 1,400 |
| With a zone lost | 6.27 | 7.25 | 10.01 | Queues for cores on the busiest nodes, and a host that withheld two fifths of the last |
| Rebuilding that zone's replicas | 28 | 31 | 32 | No node stands out |

| Of 144 cores | Computing | Kernel | Tunnels and the rest | Withheld by hosts | Waiting for disk | Idle | Read, MB/s | To peers, MB/s | Busiest node over the mean |
|---|---|---|---|---|---|---|---|---|---|
| Healthy, calm | 25 | 8 | 13 | 15 | 1.6 | 81 | 3,913 | 262 | 1.39 |
| Healthy, burst | 45 | 11 | 16 | 15 | 1.5 | 55 | 7,341 | 428 | 1.51 |
| A zone lost, burst | 42 | 10 | 12 | 17 | 0.9 | 62, with the lost nodes' | 10,291 | 451 | 1.86 |

| A dashboard's mean ms | In all | Cut | Gateway | Retries | Transit | Queue for cores | Computing | Withheld | Disk | Encoding, sending | Rounds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Healthy, up to 90% | 48 | 17 | 2 | 0 | 14 | 1 | 3 | 0 | 2 | 9 | 2.5 |
| Healthy, slowest 1% | 576 | 51 | 54 | 2 | 111 | **11** | 12 | 3 | 18 | **312** | 4.0 |
| Healthy again, slowest 1% | 5,189 | 29 | 10 | 8 | 35 | 24 | 7 | 2 | 8 | **5,066** | 2.7 |
| A zone lost, slowest 1% | 2,427 | 148 | 56 | 96 | 144 | **738** | 15 | 5 | 228 | **996** | 4.1 |

**What stands in the way.** While all nodes are up, the farm's cell no longer queues: 11 to 31 ms, where it was 1,100. **The target of 1,000 ms is still missed.**
The slowest boards now wait to be sent. Work goes round a starved node, but its own answers cannot, and three of the 18 gateways lost a third of their cores or more. A burst's JSON is about 1.7 GB a second, and a starved generator holds it up too.
We did not separate the gateways' part of that wait from the generators'. With a zone lost, the cores of the busiest nodes give first again.

One more run, of both designs together, never started. The harness had copied some nodes' disks while others of the loaded cluster still ran, so groups had two histories, and refused to serve. Stop all nodes before any run begins.
