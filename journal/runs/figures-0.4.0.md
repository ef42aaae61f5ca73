# The runs behind the figures of 0.4.0
Status: a record of runs on `826bfb9`. [The published figures](#the-published-figures) are those that count.

Two clusters of 16 machines ran at once, one with `scada` and one with `mixed`, each with eight generators and a fixed start time.

## Runs that did not count

A generator first catches up on the live points that it missed, which took 9 to 15 s. We had allowed 11, so some missed their start, and most of those that began right after a restart found no node.
Such a run offers less than it says, and looks better. Count the requests before reading a p99.

| Run | What was wrong | Worst class's p99, ms: healthy / paused |
|---|---|---|
| `scada` on the grid, twice | Everything was cached, and no node was paused | 104 / 153, 184 / 133 |
| `scada` on the grid, a 64th cached | No generator started | |
| `scada`, `lttb`, an eighth cached, three times | Three or four generators | 371 / 296, 280 / 290, 237 / 267 |
| `scada` under retention, a 64th cached | Three generators | 124 / 111 |
| `mixed` on the grid, and by `m4` | Two generators and one, with tiers unfinished | 110 / 235, 263 / 245 |
| `mixed` on the grid, repeated | Seven generators | 124 / 144 |
| One cold chart of `mixed` on the grid | Tiers unfinished | 1,217 after the restart, and 439 to 969 for other boards |

The three `scada` runs with an eighth cached that count, and the steps from 70 a second, ran while the nodes built side files for a billion points of other series. The 59 a second is from before that: four generators of a step that was meant for 120.
One generator's machine was lost in or just after the run under retention, so its waits are missing.

## What we did not explain

- On the grid, `scada` is refused at 500 dashboards a second while 28 of 64 cores are busy. A dashboard then costs about 58 ms of CPU, so the cores would allow about 1,100. The gateways' limits are the first thing to look at.
- `mixed` by `lttb` with a 64th cached read 119 GB in half a minute, or about half of what the disks allow on average. The bursts probably filled them. One request was refused as `overloaded`.

## A test that failed by chance

After `51b9875`, `TestSplitsUnderFaults` found 4 splits in the six seeds of its refreshes, and wanted six. No promise was broken. Over 120 seeds there were 608 splits before that commit and 600 after, and the same 20 seeds had none in both.
Three of the six are among them: their clusters are born with all the groups that they want. The test still runs those, but follows each with a cluster that can grow, and wants a split for every run.
A reviewer agreed, but found that this asked less of each cluster that can grow: 1.5 splits, where the old seeds happened to ask for 2. It now wants those 2 as well, in every case.

## Earlier builds on one host

These are of `3fd4bd7`, in three runs that alternated with 0.3.0. The last columns are that build on the grid.

| 700 users and a burst, ms | 0.3.0 | 0.4.0 | On the grid |
|---|---|---|---|
| p50 | 9.7 (9.5-12.3) | 10.6 (9.8-11.3) | 7.2 (7.2-7.5) |
| p99 | 94 (93-97) | **101** (100-107) | 23 (21-23) |
| p99 with the busiest node paused | 107 (96-238) | **168** (116-227) | 51 (48-219) |
| CPU a dashboard | 35 (34-39) | **41** (39-42) | 12.4 (12.0-12.7) |
| Slowest write | 15 (14-22) | 16 (16-17) | 7 (7-8) |
| Slowest write with that node paused | 112 (111-287) | 215 (101-260) | 109 (99-290) |

With `--serial --class 1hx200,1dx200,7dx200,30dx200,90dx200`, after 15 s of warm-up:

| 200 `scada` series: CPU ms | 0.3.0 | 0.4.0 | On the grid | `m4` on the grid | Wall ms: the same four |
|---|---|---|---|---|---|
| 1 hour | 19 (19-19) | **23** (22-23) | 25 (21-26) | 26 (24-31) | 8, 10, 9, 10 |
| 1 day | 53 (51-54) | **61** (60-66) | 32 (26-33) | 41 (38-46) | 14, 16, 14, 17 |
| 7 days | 163 (150-163) | 160 (157-164) | 29 (21-29) | 40 (39-44) | 36, 35, 14, 18 |
| 30 days | 205 (193-224) | **236** (227-239) | 26 (23-28) | 43 (40-49) | 48, 48, 14, 19 |
| 90 days | 318 (306-348) | **402** (383-406) | 38 (34-38) | 42 (40-50) | 67, 74, 17, 20 |

## The published figures

`bench` stands for `shardline bench --url NODES`.
Clusters keep three copies, and a dashboard has 1,500 points a series. Runs that check answers found every one exact. Weak spots are in bold.

| Set-up | Hardware | Commit |
|---|---|---|
| **Machines** | 16 AMD EPYC virtual machines of 4 cores, one node each, with mutual TLS between them. Eight generators have machines of their own, and their waits are pooled | `826bfb9` for `scada` by `lttb` with 700 users; from `d37fcb2` to `a9cf0f6` for the rest |
| **One host** | An idle 32-core AMD EPYC with AVX2, which runs six nodes and the generator. Cells are medians of three runs, with the range | `ba3bb90` |

Other runs name their own set-up. **None of the runs on separate machines is from the release's last commit**, and admission, the cache and `m4` have changed since. The virtual machines share hosts, their processors differ by up to two times, and their traffic goes through tunnels.

A chart on the [grid](../../docs/reference/http-api.md#the-grid) has other picks than a classic one, so its figures stand apart and replace none.

### History larger than memory

```sh
bench --fleet scada --devices 40 --history 90d --part I/8 --no-seal --rate 8.75 --burst 88 --warm-up 5s --duration 10s --fault external --fault-for 12s     # and --uniform, --grid, --method m4
```

The machines hold 2,400 series of 90 days, which for `scada` are 23.3 billion points. Live writes go on. Nodes have `--memory 4GiB`, a `--cache` of the stated share of their files, and disks held to 16,000 reads and 500 MiB a second.
**700 users** open 70 dashboards a second, and a **burst** of 700 more comes within 5 s, both before and while one node is paused. That node is not chosen for its load. With a 64th cached, all boards are equally popular.

| p99 ms: healthy / paused | Cached | 1 hour | 1 day | Worst class | All | GB from disk |
|---|---|---|---|---|---|---|
| `scada`, `lttb`, three runs | 1/8 | 73 / 97 | 105 / 107 | 492 / 341 | 268 / 247 | 16 |
| | | 64 / 93 | 86 / 119 | 262 / 305 | 184 / 195 | 8 |
| | | 59 / 76 | 87 / 102 | 267 / 325 | 198 / 203 | 6 |
| `scada`, `lttb` | 1/64 | 75 / 87 | 109 / 118 | 379 / 457 | 280 / 261 | 52 |
| `mixed`, `lttb`, two runs, with four generators | 1/64 | 94 / 99 | 124 / 151 | 377 / 447 | 290 / 213 | 85 |
| | | 79 / 97 | 117 / 112 | 414 / 303 | 230 / 199 | 91 |

| On the grid, with a 64th cached | Worst class's p99 ms in each run: healthy / paused |
|---|---|
| `scada`, `lttb-time` | 138 / 139, 102 / 123 |
| `mixed`, `lttb-time` | 138 / 129, 145 / 116 |
| `scada`, `m4` | 224 / 234, 201 / 192, 227 / 239 |
| `mixed`, `m4` | 207 / **307**, 237 / 207, **324** / **272** |

A run has about 3,000 dashboards, so a class's p99 is near its slowest. On the grid all classes together stayed under 180 ms. Its summaries fit in that 64th, and are read from disk only once, and these runs did not check its answers.
The journal has more on the [classic](../reading-once.md#the-result) and the [grid's](../drawn-at-home.md#on-16-machines) runs, and lists [those that did not count](figures-0.4.0.md).
These machines were quicker than those of [0.3.0's figures](figures-0.3.0.md#history-larger-than-memory). [Side by side](../own-cache.md) with a 64th cached, the worst class of `scada` waited 2.5 s in 0.3.0, and 0.4 s with the nodes' own cache.

#### Only long dashboards

With `--uniform --class 90dx200 --no-retry --step`, each rate is offered once, for about 7 s.

| 200 series of 90 days | Cached | A second, with none refused | Offered more |
|---|---|---|---|
| `scada`, `lttb` | 1/8 | 89, at a p99 of 574 ms | At 104, 13% are refused |
| `mixed`, `lttb` | 1/64 | 12, at 699 ms. 0.3.0 has 4 on the same files | At 18 the p99 is 1.3 s |
| `scada` on the grid | 1/64 | 900, at 410 ms | At 1,200, a third are refused |
| `mixed` on the grid | 1/64 | 700, at 370 ms | At 900, 18% are refused |

**In the first 15 s after all nodes restarted, a tenth of 40 to 60 classic dashboards a second were refused**, while the caches filled. The grid's rows read almost nothing from disk.

#### One cold chart

240 `scada` series over 89 days by `lttb`, as Arrow. The CPU time leaves out that of idle nodes.

| | Wall ms | CPU ms |
|---|---|---|
| First after all nodes restarted | **294 to 344** | 1,280 to 2,430 |
| A board that was never read, in a full cache | 170 to 289 | 1,070 to 1,370 |
| The same while the cache grows | 256 to 399 | **2,340 to 2,450** |
| A board that is cached | 120 to 162 | 460 to 500 |

#### Reads of one series

KB / reads with nothing cached. The classic rows are from `go run -C experiments ./cold -series FLEET -days 7,30,90`, without the files' directories. The grid's are from four restarted nodes, with them.
The day crosses the edge of a window, as one in seven does, and the grid's 90 days end at the present.

| | 1 day | 7 days | 30 days | 90 days |
|---|---|---|---|---|
| `scada`, `lttb` | | 331 / 9 | 816 / 14 | **1,253** / 23 |
| `mixed`, `lttb` | | 716 / 14 | 1,621 / 21 | **2,584** / 36 |
| `plant`, `lttb` | | 503 / 10 | | **4,382** / 41 |
| `scada`, `lttb-time` on the grid | 43 / 3.6 | 28 / 1.9 | 19 / 1.1 | 16 / 1.3 |
| `mixed`, `lttb-time` on the grid | 38 / 3.0 | 22 / 2.0 | 20 / 1.1 | 34 / 2.5 |
| `scada`, `m4` on the grid | 47 / 3.6 | 42 / 2.1 | 64 / 2.0 | 32 / 1.7 |
| `mixed`, `m4` on the grid | 66 / 3.7 | 41 / 2.2 | 36 / 1.1 | 88 / 5.6 |

- **A start that retention keeps cutting** costs a second round on the grid. For `scada` it adds **117 KB** and 4 reads by `lttb-time`, and 28 KB and 3 by `m4`. For `mixed` by `lttb-time` it adds **330 KB**.
- **Smooth curves** get no [sieve](../../docs/internals/sieve.md). Very smooth ones may go to the slices even on the grid, and so do series with under 16 points a step.
- **Without the grid, `m4` reads about seven times what `lttb` does** over 90 days, as it needs a leaf at each column's edge.
- **Files need their tiers and side files first.** After an upgrade or a bulk load, long charts are slower until `shardline status` shows none left.

### Release 0.4.0 against 0.3.0

On one host with everything in memory, in alternating runs. Each release has its own program, generator and data, and 0.3.0 has its deadlock mended (`2325941`).

```sh
shardline bench --dir s --devices 4 --history 90d --no-seal --burst 700 --fault pause:busiest --warm-up 15s --duration 10s --fault-for 10s --recover-for 1s     # and --grid
```

| 700 users and a burst, ms | 0.3.0 | 0.4.0 | On the grid |
|---|---|---|---|
| p50 | 16.1 (15.5-16.8) | 14.9 (13.3-15.3) | 12.5 (10.6-13.9) |
| p99 | 135 (134-136) | 112 (92-113) | 39 (39-50) |
| p99 with the busiest node paused | 138 (134-214) | 116 (92-221) | 57 (51-168) |
| CPU a dashboard | 51 (47-53) | 46 (41-49) | 19 (16-22) |
| Slowest write | 21 (15-40) | 26 (21-30) | 21 (15-31) |
| Slowest write with that node paused | 290 (113-400) | 304 (110-359) | 121 (105-249) |

No request failed. This host was slower than on [other days](#earlier-builds-on-one-host), when 0.3.0 took 35 ms of CPU, so compare only within a table.

With `--serial --class 1hx200,1dx200,7dx200,30dx200,90dx200`, for 2 s each after 15 s of warm-up:

| 200 `scada` series: CPU ms | 0.3.0 | 0.4.0 | On the grid, one run | Wall ms: the same three |
|---|---|---|---|---|
| 1 hour | 28 (20-34) | 26 (26-32) | 44 | 10, 12, 17 |
| 1 day | 95 (52-95) | 92 (89-94) | 29 | 29, 30, 15 |
| 7 days | 220 (132-255) | 181 (172-189) | 30 | 43, 36, 19 |
| 30 days | 288 (243-318) | **332** (301-346) | 30 | 66, 61, 16 |
| 90 days | 293 (285-407) | **472** (415-618) | 43 | 68, 87, 21 |

Those cells are of only 18 to 30 long dashboards, soon after a start. After 100 of each range, `go run -C experiments ./compare/builds` gives steadier figures. In six runs, **30 days took 2 to 10% more CPU than in 0.3.0, and 90 days 5 to 10% more**.
They were answered about a tenth sooner. [The journal](../warm-causes.md) has the causes that we know.

### Against ClickHouse

```sh
go run -C experiments ./compare/clickhouse --dir DIR --duration 1s --rounds 3     # and --history 7d --grid --ranges 7d,1d
```

200 series of the `walk` on one host, warm, with no result cache, beside ClickHouse 26.7.2.1. Its figures are those of its cheapest plan. The first table is of `ac26d09` with 90 days of history, and the second of `3fd4bd7` with a week.

| CPU ms | 1 hour | 1 day | 7 days | 90 days |
|---|---|---|---|---|
| ClickHouse, exact LTTB | 110 | 681 | 4,286 | 46,411 |
| `lttb`, compact | 18.6 | 52.5 | 227 | 305 |
| The ratio | 5.9 | 13 | 19 | 152 |

| On the grid: CPU ms | 1 day | 7 days |
|---|---|---|
| ClickHouse, exact LTTB | 704 (684-708) | 4,540 (4,459-4,703) |
| ClickHouse, a materialized rollup of lowest and highest | 178 (172-181) | 49 (43-61) |
| `lttb-time` | 20 (19-20) | 19 (19-20) |
| ClickHouse, a rollup of first, last, lowest and highest | 311 (304-349) | 110 (108-120) |
| `m4` | 34 (32-37) | 35 (32-38) |

The rollups probably read more than they need for a day, so the fair ratios are the week's, 2.6 and 3.1. A copy of that week takes **2.0** bytes a point with its logs, against ClickHouse's 1.38.

### Overload

```sh
go run -C experiments ./overload memory     # and disk, thousand
```

Open-loop floods with no retries, on one idle host at `1e2c984`, three times in turn with 0.3.0. From memory, three nodes have a core each. From disk, 48 gateways share 24 cores and read a gigabyte a second,
but the cores are their limit. [The journal](overload.md) has every run, and older ones on separate machines with slow disks.

| Offered for a minute: share of the capacity that is answered (their p99) | From memory | From disk |
|---|---|---|
| Capacity a second: the last rate with no refusal and a p99 under 2 s | 70, 73, 66; 0.3.0 has 63, 57, 63 | 70, 66, 73; 0.3.0 has 63, 50, 57 |
| 1.5 times that | 97 to 112% (0.9 s) | 104 to 125% (1.3 s) |
| 3 times | 100 to 118% (0.9 s) | 105 to 126% (1.2 s) |
| 10 times | 104 to 112% (1.0 s) | 103 to 116% (1.3 to 1.9 s) |

Refusals have a p99 under 0.9 s, and the slowest took 1.4 s. None timed out. No smaller dashboard or write beside the floods failed, and their p99 stayed under 0.5 s.
Waits were usual again within 4 s of a flood, but once after 11 s. After all nodes but one were paused for 20 s, it took up to 4 s.

- 1,000 nodes on 28 cores recovered in 3 to 9 s, at `fe70d09`. **On eight cores they can collapse.** In two of four such pauses they had not recovered after 25 s, and most failures were `unavailable`.
- **The history check's [overloads](../../docs/internals/history-check.md#overloads)** kept every rule on 10 seeds of 10 with a core for each node, but on 7 of 10 with five nodes on two cores. There, another client's request took up to 1.4 s, and one was refused.
- **48 gateways on eight cores** have a p99 of 3.3 s in a short flood of ten times their capacity.
- **A burst of 700** loses none, but its p99 is up to 2.4 times that of 0.3.0 on these small nodes.

### Many nodes

```sh
PERIOD=20 WARM_UP=20 experiments/scale/many-nodes.sh PROGRAM DIR
```

[1,000 nodes](../quiet-nodes.md#on-1000-nodes) ran on one idle host at `feef609`, with 90 days of the `uneven` fleet and 70 dashboards a second, as JSON. One node stuttered, and then another was killed. None of 12,600 dashboards failed.
One host has no network, which flatters the waits: an older build waited nearly twice as long [on 64 machines](../messages-at-scale.md#on-1000-nodes) as it did there.

| 1,000 nodes | Three runs |
|---|---|
| p99 of boards in panels of 10 series | 90, 81, 121 ms |
| p99 of 200 unrelated series | 235, 222, 389 ms |
| CPU a dashboard, with the idle nodes | **186, 189, 199 ms** |

[On 60 machines of 2 cores](../hubs.md#on-1000-nodes), in one run, they loaded 11.9 million points a second with one device in each request, and **2.9 million** with all devices in each.

A year of one series on 300 restarted nodes of one host takes 14 to 60 ms [on the grid](../scouts-start-early.md), at 1 Hz.

**[Throughput grows far less than the machines](../scale-out-0.4.0.md)** without [cells](../../docs/performance.md#cells), when gateways cannot keep the data. Over half of the added CPU is the network's. Each cell is one run, at `8a3796e`.

| Dashboards/s with a p99 under 1 s | 6 machines of 2 cores | 48 | 6 of 1 core | 174 |
|---|---|---|---|---|
| `lttb` | 112 | Under 505, or **56%** of linear | 63 | 308, or **17%** |
| On the grid | 621 or more | 1,200, or **24%** | 147 | 1,087, or **26%** |

#### Growth, and the whole job

[The journal](growth-0.4.0.md) has every run of these. All are from one host.

- **From 3 nodes to 100** took under 3 minutes, beside writes and dashboards that were never retried. None of 25,238 requests failed in three runs of `bdcf717`. Nodes that had to wait seconds for a core did refuse some.
- The grown cluster took 97 to 106% of the writes of one that was created so with the same series, and **79** to 91% of an empty one's. Its 100 nodes shared six cores, so this shows a write's cost and not how well it spreads.
- **A node with 90,000 slices** and their side files has a heap of under 190 MB.
- **In release 0.4.0, the whole job failed on one host of 32 cores.** That is 3 million points and 70 cold dashboards a second across a window's close, with expiry, a repair and a rolling restart. Writes fell minutes behind and did not recover, and the generators took half of the cores.
  At two thirds of the rate, one request failed and the worst class's p99 was 2.3 s. At a third none failed, and it was 1.1 s.

### Ingest

Three nodes with three copies, which sync before they answer. Both releases ran at once on one machine, three times, at `f4be87a`. [The journal](../cost-of-a-post.md#where-it-stands) has the commands.

| Million points for a CPU-second | 0.3.0 | 0.4.0 |
|---|---|---|
| Live posts of `mixed`, at 450,000 points a second | 0.33 to 0.36 | 0.34 to 0.37 |
| A backfill of posts, oldest first, by 64 senders | 0.22 to 0.27 | 0.32 to 0.37 |
| The seconds that it takes | 6.5 to 7.8 | **11.7 to 12.2** |

A backfill in large requests stores about a million points for a CPU-second. Building side files is 2 to 6% of a backfill's CPU, and by arithmetic 12 to 22% of live posts'.
They add 21% to `scada`'s slices and 16% to `mixed`'s, but **64%** to `uneven`'s, and **as much again** to a run of 20 minutes.

### Fleet totals

```sh
bench --fleet walk --devices 40000 --history 26h --part I/8 --load-only --no-seal
```

On the machines, `SELECT sum(value) FROM walk WHERE time > now() - 1d GROUP BY time(10m)` sums 3.5 billion points of 40,000 turbines into one line. Six runs took 0.3 to 0.73 s, while side files were still being built.
A count of the same through `/api/v1/aggregate` moved 2.2 MB between nodes, and reserved 4.5 MB of its budget.

### Measured on earlier releases

The journal has the runs that were not repeated, each with its commit.

| Run | Where |
|---|---|
| 3 million points a second on 16 machines, and VictoriaMetrics | [0.3.0](figures-0.3.0.md#ingest) |
| 40,000 live boards | [Refreshes](figures-0.3.0.md#refreshes) |
| Power loss and partitions on separate machines | [Faults](figures-0.3.0.md#faults) |
| ClickHouse at 90 days, on `mixed` and from disk; the baseline that gathers raw points | [ClickHouse](figures-0.3.0.md#against-clickhouse), [baseline](figures-0.3.0.md#against-earlier-releases) |
| Aggregates and last values; deletes | [Aggregates](figures-before-0.3.0.md#aggregates), [deletes](figures-before-0.3.0.md#deletes) |
| 2.4 million series in 13 windows | [Many series](figures-before-0.3.0.md#many-series) |
| The sizes of real series beside ClickHouse's | [Disk](figures-before-0.3.0.md#disk) |
| An hour of ingest with expiry | [Upkeep](../upkeep.md#the-hour-again) |
| Backup and restore on separate machines | [Backup streams](../backup-streams.md) |
| A year at 100 Hz and changing members; import, export, idle nodes and TLS | 0.2.0's [scaling](scaling-0.2.0.md) and [tools](figures-0.2.0.md#tools) |
