# The runs behind the figures of 0.6.0
Status: a record of runs. [performance.md](../../docs/performance.md) sums them up, and [benchmarks.md](../../docs/internals/benchmarks.md) explains the programs.

## The whole job beside 0.5.0

[The published table](#beside-release-050) has all six runs of `1cfeeaa3` and `a0d3b1f0`. To save time they left out the periods `posts-alone` and `grid`. The machine waited 222 CPU-seconds for its host in the first run of 0.5.0, and under 5 in the others.

| | 0.5.0 | `a0d3b1f0` |
|---|---|---|
| p99 ms of the widest class: healthy | 2,300, 2,900, 1,600 | 520, 880, 310 |
| With a node paused | 3,000, 2,100, 3,500 | 610, 520, 1,100 |
| Beside posts of every second | 14,000, 3,400, 3,500 | 290, 220, 730 |
| p99 of posts while the turbines begin | 450, 460, 410 | 460, 520, 480 |
| Writes that failed for good | 872, 14, 6 | 0, 0, 0 |
| GB of all nodes after the pause | 15.3, 18.5, 19.8 | 19.7, 20.5, 19.6 |
| Bytes between nodes for a point, in all | 56.5, 41.9, 44.2 | 29.6, 29.6, 29.7 |

## Writes beside 0.5.0 and VictoriaMetrics

These are two benchmarks, set up as [the first pass](#a-first-pass-of-writes) but with `-seed 60`. Only the columns of one pair took turns. The single node had `--cores` 4 or 5, and no try failed.

| CPU ns a point, in each run | 0.5.0 | `a0d3b1f0` | VictoriaMetrics 1.151.0 | One node of `dafa8cbd` |
|---|---|---|---|---|
| Posts | 6,214, 5,177, 5,296 | 2,006, 1,670, 1,867 | 4,720, 3,999, 5,025 | 1,004, 1,039, 1,193 |
| Collectors | 3,469, 3,087, 3,022 | 1,508, 1,308, 1,440 | 2,714, 2,331, 2,861 | 669, 677, 781 |
| Remote write | 4,081, 3,593, 3,686 | 1,665, 1,556, 1,587 | 2,457, 2,085, 2,616 | 731, 721, 861 |
| Backfill of `scada` | 1,604, 1,447, 1,286 | 749, 706, 694 | 1,201, 1,002, 1,037 | 464, 374, 525 |
| Of `wide` | 1,199, 968, 950 | 783, 710, 685 | 1,143, 923, 1,103 | 420, 367, 464 |
| Of `wide`, shuffled | 7,243, 6,261, 5,779 | 1,224, 1,036, 1,033 | 1,377, 1,196, 1,224 | 714, failed, 770 |

The failed trial met another's certificate at its start: two that began at once had probably been given the same free port. The first pass had better gains, of 3.1, 2.5 and 2.5, from two pairs. The ranges overlap, so we take the difference for noise, and publish the later and worse.

## Single dashboards

| `d6941a33` on 16 cores, three rounds | CPU ms of 0.5.0 | Percent of that | MB read |
|---|---|---|---|
| Cached: an hour; a day | 29; 92 | 109 (108-122); 96 (96-107) | |
| 7 days; 90 days | 255; 448 | 96 (95-99); 100 (98-100) | |
| `--cache 64MiB`: an hour; a day | 48; 115 | 68 (66-69); 75 (75-79) | 2.8; 26 |
| 90 days | 637 | 86 (83-89) | 13 |
| `--cache 16MiB`: 90 days | 2,685 | 56 (55-58) | 358 |
| Grid: a day; 7 days; 90 days | 43; 22; 26 | 85 (79-91); 107 (95-116); 45 (43-46) | |
| Grid by `m4`: 90 days | 23 | 79 (74-83) | |
| Four functions of 1,440 windows; last values | 229; 11 | 122 (117-129); 124 (120-132) | |

The machine waited 299 CPU-seconds for its host during the cached rows. With 64 MiB, the 90 days of four turbines nearly fit in the six caches, so that row is not cold. The target's own set-up, which has that cache and more turbines, was not run.

| `a0d3b1f0` on two busy cores, 60 series: percent of 0.5.0's CPU | An hour | A day | 30 days |
|---|---|---|---|
| `--cache 4MiB` | 54 (54-60) | 80 (71-82) | 89 (85-89) |
| Cached | 109 (92-118) | 101 (100-104) | 94 (91-96) |

On those cores `a2cf08cc` took 2 to 12% more on the grid, over ranges that do not repeat, and its profile showed no one cause. Its aggregates of a day and a week took 123 and 135%. Sizing Arrow's columns beforehand made that 108 and 130%.
The next lead is `Folder.merge`, which is 8%: it decodes and encodes sheets that do not overlap.

The first whole version, `19fbda2`, took 180 ms for an hour of 200 series and 1,022 for a day, beside 21 and 45 for 0.5.0, and 25 and 56 for `a0d3b1f0`. Rounds of those two differed by up to two times. In an earlier try its week timed out.

## ClickHouse

**The run with 90 days on the quiet host gave nothing.** ClickHouse had not loaded them when our limit of 330 s ended it, nor in two more tries of 190 s. So it ran with 21 days on two cores of a busy host, with the nodes' files in memory.

| CPU ms: median (range) | An hour | A day | 7 days | 21 days |
|---|---|---|---|---|
| ClickHouse 26.7.2.1 | 97 (86-121) | 772 (700-844) | 3,785 (2,733-5,208) | 13,071 (11,752-18,203) |
| Classic, compact | 23 (18-31) | 59 (41-63) | 156 (132-220) | 181 (164-257) |
| Classic, JSON | 34 (30-45) | 65 (64-66) | 154 (126-177) | 201 (183-224) |
| Rollup of two extremes | | 81 (72-86) | 65 (47-71) | |
| `lttb-time` on the grid | | 17 (14-29) | 21 (18-21) | |
| Rollup of four | | 146 (115-151) | 132 (123-133) | |
| `m4` on the grid | | 29 (18-48) | 23 (20-29) | |

| Aggregates of 21 days, whose answers were not compared | Shardline | ClickHouse | VictoriaMetrics |
|---|---|---|---|
| Four functions of one window | 13 (10-14) | 3,199 (2,946-5,285) | 4,780 (4,180-4,840) |
| 1,500 means | 430 (390-435) | 7,948 (7,181-8,550) | 4,500 (4,080-4,870) |
| Four functions of 1,500 windows | 730 (585-740) | 10,284 (7,312-11,387) | 4,690 (4,100-5,100) |
| Last values, for which the peers' queries unfairly scan everything | 9 (6-9) | 4,310 (3,469-4,367) | 4,590 (4,550-5,170) |

## A first pass of writes

`5eb4eec4` and 0.5.0 took turns on a virtual machine of 32 cores that ran nothing else. Five clusters of one release ran at once, each on four or five cores of its own with one or two more for its senders, and they shared the disk.

| CPU ns a point, in each run | 0.5.0 | `5eb4eec4` |
|---|---|---|
| Posts | Collapsed, 5,547, 5,319 | 2,172, 1,791, 1,675 |
| Collectors | 9,696, 3,419, 3,401 | 1,661, 1,391, 1,314 |
| Remote write | 36,840, 3,911, 3,773 | 1,906, 1,532, 1,541 |
| Backfill of `scada` | 2,345, 1,474, 1,448 | 882, 718, 646 |
| Of `wide` | 1,279, 1,080, 1,007 | 867, 717, 676 |
| Of `wide`, shuffled | Not done in 100 s, 6,445, 6,100 | 1,324, 1,124, 1,030 |
| CPU-seconds that the machine waited for its host | 1,031, 2, 1 | 51, 0, 0 |

The first run says more of the host than of 0.5.0. We suspect the machine's first use of its memory, so later benchmarks touched that beforehand.

## While the release was built

These are the full tables of the runs on separate machines, and of those that ran on one host while each change was new.

### The peak

[The whole job](../../docs/internals/benchmarks.md#the-experiments) ran three times at `e19392ff`, on eight virtual machines of 4 cores. Their network takes up to a quarter of those cores. All 4,021 checked series were exact.

| | First | Second | Third | Aim |
|---|---|---|---|---|
| p99 of 200 series of 90 days, ms | 800 | 930 | 770 | 1,000 |
| The same, with a node paused | **1,700** | 970 | **1,700** | 1,000 |
| The same, beside posts of every second | **6,800** | **2,900** | **3,100** | |
| p99 of an hour or a day | **230** | **250** | 200 | 200 |
| p99 on the grid | 130 | **420** | **220** | 200 |
| Failed dashboards, of about 15,000 | 0 | 0 | 0 | None |
| Failed while and after all nodes are paused | **149** | **109** | **230** | |
| p99 of posts of every 4 s | **330** | **610** | **360** | 250 |
| p99 of posts of every second | **1,300** | **1,300** | **850** | 250 |
| Backlog after that pause, s | 10.5 | 9.5 | 12.1 | 20 |
| Cores in use, healthy | 7.1 | 7.4 | 7.6 | |
| Bytes between nodes for a point: posts alone; in all | 14.5; 41 | 14.3; 43 | 14.7; 43 | |

**Ten million series** ran twice at that commit, with `--size next`: 10 million points and 300 dashboards a second, and bursts of 2,000 that mostly show one farm. The 18 machines had 8 cores, and the hosts withheld a third of the time of one to three of them.
None of 93,275 dashboards failed, and all 1,738 checked series were exact. [The journal](next-target.md) names the bottlenecks.

| p99 in each run, ms | An hour | A day | 200 series of 30 days | Posts |
|---|---|---|---|---|
| Classic | 150, 190 | 250, 260 | **1,500, 1,300** | 410, 560 |
| On the grid | 180, 170 | 180, 160 | 190, 250 | 500, 480 |
| Classic, as a zone is lost | 560, 770 | 550, 830 | **3,800, 4,600** | **1,100, 1,900** |
| On the grid, as its replicas are rebuilt | **1,800, 2,000** | 760, 850 | 970, **1,200** | **1,400, 2,100** |

### Against release 0.5.0

On one host, at three quarters of that load, an early build of this release cut the p99 of an hour or a day from 450 to 520 ms to 83 to 110, and the cores in use from 11 to 12 to 7 to 8. [The journal](whole-job-0.6.0.md#on-one-host-before-all-that) has those runs.

The following ran on three to six cores of a busy host, each while its change was new, so take them as ratios. The journal entries have the commands and every run.

| | 0.5.0 | 0.6.0 | Method |
|---|---|---|---|
| Thousand points a CPU-second: posts of every second | 174 | 385 | One run of 25 s, with TLS, a token and a seal, but no merge: [cost of writes](../cost-of-writes.md) |
| Collectors | 315 | 608 | The same |
| Remote write | 282 | 549 | The same |
| CPU-seconds of an ordered backfill: `scada`; `wide` | 102; 56 | 57; 45 | One run, with TLS and merges |
| A shuffled backfill over an ordered one | About 6 | 1.4 | Three runs: [rows](../rows-of-devices.md) |
| CPU ms of 200 lines of 89 days on the grid: kept; not kept | 24 to 27 | 8.2 to 9.9; **26** | Three runs on one node: [kept lines](../kept-lines.md) |
| CPU of a cold `lttb` chart of 90 days | 100% | **80%** | 60 series: [put-off tasks](../put-off-tasks.md) |

### Restarts

**A rolling restart** of six nodes, beside 10,000 posts and 70 dashboards a second, in those same runs: `go run -C experiments ./rolling --binary PROGRAM --posts 10000 --boards 70 --between 3s`. No request failed.

| Slowest wait, ms | 0.5.0 | 0.6.0 |
|---|---|---|
| A post, before the first stop | 35, 33, 262 | **8,210**, 38, 33 |
| A post, while a node stops | 327, 341, 308 | **537**, 36, 45 |
| A post, while one starts | 52, 56, 83 | **628**, 79, 60 |
| A dashboard, while a node stops | 258, 265, 202 | **278**, 16, 22 |

**After a power cut** that one machine does not come back from, this is the time until a write to every group and a read succeed through each node. All processes were killed under load, on five cores of a busy host.
The command is `go run -C experiments ./powercut --binary PROGRAM --nodes N`, with nine trials. The time grows with the log to replay and the state that heirs must write.

| Cluster | Median | Slowest |
|---|---|---|
| Three nodes and two small voters | 2.1 s | 2.2 s |
| Five nodes | 2.0 s | 2.3 s |
| Nine nodes | 2.2 s | 2.3 s |
| Five, just after 20 million points of 100,000 series (`--fill 20`, three trials) | 4.6 s | 4.6 s |
| The same, beside another job on those cores | **6.4 s** | **7.3 s** |
| etcd 3.4.16, five and nine members | 0.34 s, 0.28 s | 1.6 s, 1.3 s |

**Starts and repairs**, by [their benchmark](../../docs/internals/benchmarks.md#the-experiments): six nodes on three shared cores and one disk, three runs each in turn.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Read at a restart, with 392 MiB of slices | 393 MiB | Under 1 MiB |
| Ready with 100,800 tiny slices, whose inodes are cached | Not run | 0.9 to 1.0 s |
| Filling an emptied node | 46 to 59 MiB/s | 157 to 275 MiB/s |
| A dead node rebuilt by five | 3.7 to 6.4 s | 1.7 to 2.0 s |
| p99 of ten dashboards a second meanwhile | 211 to 290 ms | 213 to 579 ms |

Repair takes half of the 490 MiB/s that those cores reach with no rests. **That is about 15% of what the disk copies.** It has not been measured on separate machines.

### A long history

9,000 series with their own times on one node, by [`experiments/history`](../../docs/internals/benchmarks.md#the-experiments), one run each. Cells are for 90 days, and then for 20 years of weekly windows.

| | 0.5.0, one group | 0.6.0, one group | 0.5.0, 16 groups | 0.6.0, 16 groups |
|---|---|---|---|---|
| Heap, MiB | 9.2, 69 | 9.3, 11.1 | 31, 103 | 31, **41** |
| After a restart | 4.9, 64 | 4.9, 6.2 | 5.3, 78 | 5.4, **15.7** |
| Restart, s | 2.6, 2.7 | 0.46, 0.47 | 2.6, 2.7 | 0.46, **0.74** |
| CPU ms of a board of 90 days | 18.8, 19.3 | 18.4, 18.7 | 15.9, 19.1 | 16.6, 16.1 |
| Of all the history | 7, 135 | 6, **159** | 6, 108 | 6, **160** |

What still grows is about 600 bytes for each slice.

### Offloaded history

`go run -C experiments ./offload` with 200 wholly offloaded series, and nothing of the store cached. A proxy before MinIO adds 30 ms to each request, and 300 ms to one in a hundred.
Three nodes, MinIO, the proxy and the client share 12 cores of an AMD EPYC, with all files in memory. Each row has three runs, of one dashboard for `scada` and three for `uneven`, so the slowest only stands in for the p99. One or two lines of each were held to the reference.

| Dashboard | Medians | Slowest | Target | Requests | MB |
|---|---|---|---|---|---|
| **`scada`, 35 days stored** | | | | | |
| An hour or a day, `m4` | 310 to 560 ms | 563 ms | 1 s | 370 to 500 | 10, 37 |
| 7 days on the grid | 110 to 230 ms | 225 ms | 300 ms | 18 | 2 |
| 30 days on the grid, `lttb-time` | 34 to 39 ms | 39 ms | 300 ms | 0 | 0 |
| 30 days on the grid, `m4` | 140 to 200 ms | 197 ms | 300 ms | 45 | 5 |
| 7 days, `lttb` | 0.8 to 1.0 s | 1.0 s | 3 s | 1,600 | 105 |
| 30 days, `lttb` | 1.7 to 1.8 s | 1.8 s | 3 s | 2,450 | 211 |
| **`uneven`, ten years stored** | | | | | |
| 7 days on the grid, `m4` | 120 to 140 ms | 156 ms | 300 ms | 28 | 11 |
| 30 days on the grid, `m4` | 200 to 270 ms | 286 ms | 300 ms | 120 | 16 |
| 90 days on the grid, `lttb-time` | 190 to 210 ms | 243 ms | 300 ms | 170 | 18 |
| 90 days on the grid, `m4` | 210 to 290 ms | **439 ms** | 300 ms | 240 | 21 |
| A year on the grid | 46 to 82 ms | 85 ms | 300 ms | 0 | 0 |
| Ten years on the grid | 115 to 160 ms | 176 ms | 300 ms | 0 | 0 |
| A year, `lttb` | 530 to 580 ms | 648 ms | 3 s | 840 | 285 |

**A year of dense series by `lttb` probably misses its 3 s.** 50 series of `scada` took 2.7 to 3.0 s on 8 cores, in a cluster that was reading the store for other work too. 15 took 1,550 requests and 81 MB, so 200 would take about 21,000 and 1.1 GB.

The nodes keep 5% of their disk for `scada`, and 9.4% for a year of `uneven`. Warm dashboards of the last day had medians of 16.7 to 17.6 ms beside offloaded history. [The journal](../almanacs.md) has sparser series, and the figures before.

## The published figures

`run` stands for `go run -C experiments`.

### The peak, as published

[The whole job](../../docs/internals/benchmarks.md#the-experiments) ran three times on eight machines of 4 cores, at `e19392ff`, by `wholejob --size full`. 40,000 turbines post 3 million points a second.
Users open 70 dashboards a second, with bursts of 700 more, over 90 days of history that comes from disk. All 4,021 checked series were exact.

| Waits are p99, in ms | Three runs | Target |
|---|---|---|
| 200 series of 90 days, classic | 800, 930, 770 | 1,000 |
| The same, with a node paused | **1,700**, 970, **1,700** | 1,000 |
| An hour or a day, also with a node paused | **230, 250**, 200 | 200 |
| Any range on the grid, likewise | 130, **420, 220** | 200 |
| Failed dashboards, of about 15,000 | 0, 0, 0 | 0 |
| A post, if each turbine posts every 4 s | **330, 610, 360** | 250 |
| A post, if each posts every second | **1,300, 1,300, 850** | 250 |
| Seconds to catch up after all nodes pause for 10 s | 10.5, 9.5, 12.1 | 20 |

**Beside posts of every second, the widest dashboards waited 2.9 to 6.8 s.** While and just after all nodes were paused, 109 to 230 dashboards failed, which the table leaves out.
The healthy nodes used 7.1 to 7.6 cores, and the virtual network took up to a quarter of each machine. Each point cost 14.5 bytes between failure domains, or 41 to 43 with seals, merges and dashboards.

#### Beside release 0.5.0

```sh
run ./wholejob --binary PROGRAM --dir DIR --period 16s --periods healthy,one-paused,grid-one-paused,every-second,all-paused
```

This is three quarters of that load, on six nodes of 4 cores on the quiet host, whose lack of a network flatters the waits. `a0d3b1f0` and 0.5.0 ran three times in turn, and all 3,048 checked series were exact. The widest class has so few dashboards that its p99 is its slowest.

| Waits are p99 in ms, also with a node paused | 0.5.0 | 0.6.0 | Target |
|---|---|---|---|
| 200 series of 90 days, classic | 3,000, 2,900, 3,500 | 610, 880, **1,100** | 1,000 |
| An hour or a day | 500, 450, 510 | 86, 64, 110 | 200 |
| Any range on the grid | 240, 130, 120 | 68, 61, 48 | 200 |
| Failed dashboards, of about 5,500 | 73, 19, 13 | 0, 0, 0 | 0 |
| Posts of every 4 s | 870, 580, 440 | 220, 200, 240 | 250 |
| Posts of every second, with no node paused | 13,000, 6,100, 7,500 | 220, **260, 260** | 250 |
| Seconds to catch up after all nodes pause | Not in 25, 20.2, 20.7 | 5.3, 5.7, 5.4 | 20 |
| Dashboards that failed around that pause | 281, 278, 259 | **37, 43, 31** | |
| Cores in use | 11.5, 11.7, 10.1 | 6.9, 6.4, 6.2 | |

#### Ten million series

`wholejob --size next` ran twice at that commit, on 18 machines of 8 cores in three zones. It has 10 million points and 300 dashboards a second, and bursts of 2,000 that mostly show one farm.
None of 93,275 dashboards failed, and all 1,738 checked series were exact.

| p99 in ms; the target for dashboards is 1,000 | An hour | A day | 200 series of 30 days | Posts |
|---|---|---|---|---|
| Classic | 150, 190 | 250, 260 | **1,500, 1,300** | 410, 560 |
| On the grid | 180, 170 | 180, 160 | 190, 250 | 500, 480 |
| Classic, as a zone is lost | 560, 770 | 550, 830 | **3,800, 4,600** | **1,100, 1,900** |
| On the grid, as its replicas are rebuilt | **1,800, 2,000** | 760, 850 | 970, **1,200** | **1,400, 2,100** |

The [bottleneck](next-target.md) is the six nodes that hold the popular farm.

### Writes

```sh
run ./waysin -binary PROGRAM -tls -devices 6000 -steady -warm-up 30s   # also -each 40, and -each 27 -format remote1
run ./waysin -binary PROGRAM -tls -devices 200 -backfill 80m -fleet scada
```

Three nodes share four or five cores of the quiet host, with TLS and a token. The CPU time is that of all three, and includes a last seal. **Only the backfills run long enough to merge.**
Each run reads about 200 series back. Figures are the medians of three runs in turn, at `a0d3b1f0`, with their ranges.

| Thousand points for a CPU-second | 0.5.0 | 0.6.0 | Gain | Target |
|---|---|---|---|---|
| Posts of one device, every second | 189 (161-193) | 535 (499-599) | **2.8** | 3 |
| Collectors of 40 devices | 324 (288-331) | 694 (663-764) | **2.1** | 2.5 |
| Prometheus remote write | 271 (245-278) | 630 (600-643) | **2.3** | 2.5 |
| A backfill of `scada` | 691 (623-778) | 1,416 (1,335-1,441) | 2.0 | 2 |
| A backfill of `wide` | 1,033 (834-1,053) | 1,408 (1,277-1,460) | **1.4** | 2 |
| The same, shuffled | 160 (138-173) | 965 (817-968) | 6.0 | |

A shuffled backfill costs 1.5 times an ordered one, and the target is 3 at most. **A write's median wait is 15 to 30 ms longer than in 0.5.0**, at 71 to 89 ms, and up to a quarter more bytes go to the disks.

**VictoriaMetrics 1.151** got the same requests, by `-victoria PROGRAM`. It keeps one copy and does not sync before it answers, so it took turns with one node, at `dafa8cbd`.

| Thousand points for a CPU-second, medians | Posts | Collectors | Remote write | `scada` | `wide` | Shuffled |
|---|---|---|---|---|---|---|
| VictoriaMetrics | 212 | 368 | 407 | 964 | 907 | 817 |
| One node | 962 | 1,475 | 1,367 | 2,155 | 2,381 | 1,350 |

**It answers far sooner**, in 1 to 8 ms against 67 to 95. It also takes less memory, and a backfill writes a seventh to a twelfth as many bytes.

**A million live series fit in 4 GiB**, which is the target: three nodes of 1,365 MiB stored 1.25 million points a second, in [three runs](../million-series.md) at `d33b5771`. But 2% of the posts had to be sent again, and **the cluster did not catch up after a pause of 10 s**.

### One dashboard

```sh
run ./compare/builds --dir DIR --history 91d --rounds 3 OLD NEW   # also --series 240 with --cache, --grid or --functions
```

Six nodes of each release share 16 cores of the quiet host, and answer the same requests for 200 to 240 `scada` series in turn. Figures are the medians of three rounds, at `d6941a33`. Charts were checked against the reference, and aggregates against each other.

| CPU ms of all nodes | 0.5.0 | 0.6.0 | Wait in 0.6.0, ms |
|---|---|---|---|
| Classic, cached: an hour | 29 | **35** | 17 |
| A day | 92 | 93 | 30 |
| 90 days | 448 | 448 | 105 |
| Classic, from disk: an hour | 48 | 32 | 10 |
| A day | 115 | 87 | 25 |
| 90 days, with a cache of 16 MiB | 2,685 | **1,509** | 400 |
| On the grid: 7 days, anywhere in the history | 22 | **25** | 14 |
| 90 days, charted before | 26 | 11.5 | 8 |
| Count, mean, lowest and highest of 1,440 windows | 229 | **279** | 128 |
| Last values | 11 | **14** | 7 |

The target for 90 days from disk is half of 0.5.0's CPU, and **it takes 56%**. On two cores, 30 days of 60 series took **89%**. On one node, 200 lines of [the grid](../kept-lines.md) take 8 to 10 ms if they were charted before and **26** if not, against targets of 10 and 20.

[Formulas](../scans.md) over a day of 200 turbines, or 90 days of four, answer within 200 ms, against a target of 1 s. They take **2.5 to 11.8 ns** of CPU for each input point, against 5. That is one run of `BenchmarkFormulas` on three busy cores, at about `0453ba3a`.
