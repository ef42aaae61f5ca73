# Figures on the way to 0.3.0
Status: a record of runs before release 0.3.0. [performance.md](../../docs/performance.md) has today's figures.

These runs steered the work, and "now" means the commit that each section names. [performance.md](../../docs/performance.md) has the release's own figures, and points here for the runs that were too large to repeat.
`bench` stands for `shardline bench --url NODES`. Clusters keep three copies, a dashboard has 1,500 points a series, and what fell short is in bold.

## Where the figures come from

† marks the commit that recorded a figure, which was measured shortly before it.

| Section | Commit | Hardware | Runs |
|---|---|---|---|
| [History larger than memory](#history-larger-than-memory) | In its tables | 16 or 32 machines of 4 cores | One of 15 or 20 s |
| [Against 0.2.0](#against-020) | `a27db39` and `b1aef2a` | One host, idle, AVX2 | Three each, in turn |
| [Reads of a cold chart](#reads-of-a-cold-chart) | `c0575c5` | Any: these are counts | Mean of 8 charts of each sensor |
| [Disk](#disk) | `20caa3d`† | The same | Exact |
| [Warm charts](#warm-charts), [cold ones](#cold-charts-on-one-host) | `9792921` | One host: idle with AVX2, or shared with AVX-512 | Median of one to three |
| Panels, [refreshes](#refreshes) | `41a2b49`† | One host, idle, AVX2 | One |
| [Aggregates](#aggregates) | `82495b0`† | One host, shared | Median of three |
| [Ingest](#ingest); [many series](#many-series) | `0ab4bf0`, and `cccec25` for the hour; `f822f02` | 16 machines of 4 cores | One |
| [Ingest against VictoriaMetrics](#ingest-against-victoriametrics) | `a27db39`† | One host, shared | Median of three; 0.2.0's posts once |
| [Scale-out](#scale-out) | `fe83ee3` | 6 and 48 machines of 2 cores | Two |
| [1,000 nodes](#1000-nodes) | `0a57846`; disks at `fe83ee3` | 50 machines of 2 cores | One |
| [Faults](#faults) | `2fccce2` | 5 machines of 2 cores | One |
| [Overload](#overload) | `2311ee8`† for the simulation; `f97743a`† | The simulation; virtual machines | See there |
| [Deletes](#deletes) | `2fccce2`† | One host, shared | One |
| [Backup](#backup) | `fd7051b`† | One host, shared | See there |
| [Backup of a cluster](#backup-of-a-cluster) | `a55240e` for disks, else `31de663` | 5 machines of 2 cores | One |

- **One host** is a 32-core AMD EPYC virtual machine that runs all nodes and the generator. Where it was shared with other work, trust CPU times more than waits.
- **Machines** are AMD EPYC virtual machines with 4 GiB a core, one node each unless a section says otherwise. Their processors differ by up to two times, and they share hosts.
  Their traffic goes through tunnels, whose CPU is not in the nodes' figures. Nodes use mutual TLS, and clients plain HTTP with a token. Generators have machines of their own, and their waits are pooled.

## History larger than memory

```sh
bench --fleet FLEET --history 90d --part I/4 --no-seal --rate 17.5 --burst 175 --fault external     # and --uniform, --method lttb-time --gaps, --class 90dx200
```

2,400 series of 90 days are 23.3 billion points, which 0.2.0 loaded and this release migrated in place. Live writes go on. `scada` has 16 nodes with 6.3 GiB of files each, and
`mixed` 32 with 6.5 GiB. Nodes have `--memory 4GiB`, and disks held to 16,000 reads and 500 MiB a second. Another process takes so much memory that a node's page
cache and its copies of popular runs hold only the stated share of its files.

**700 users** are 70 dashboards a second, from four generators, and a **burst** is 700 more within 5 s. No request to this release failed. Each cell is the p99 in ms of
1 hour / 1 day / 200 series of 90 days / all dashboards, at `53aa77c` unless it names a commit.

| 700 users | Cached | `scada` | `mixed` |
|---|---|---|---|
| With a burst | 1/8 | 66 / 81 / 310 / 190 (`5fc5b4f`) | 97 / 114 / 268 / 203 |
| With a burst, and the busiest node paused | 1/8 | | 115 / 153 / 316 / 184 |
| With a burst | All | | 79 / 96 / 218 / 135 |
| With a burst, by `lttb-time` with gaps, all boards equally popular | 1/8 | 83 / 150 / 739 / 363 | 81 / 81 / 207 / 145 |
| All boards equally popular | 1/64 | 69 / 104 / 333 / 235 | 75 / 129 / 341 / 200 (`9c309b2`) |
| The same with a burst | 1/64 | 211 / 753 / **3,835** / **2,106** | 173 / 378 / **1,726** / **1,107** (`9c309b2`) |
| Release 0.2.0, with a burst and no live writes | 1/8 | 2,987 for an hour, and over 20,000 for the rest. 64 of 1,543 failed | Not run |

When every dashboard is 200 series of 90 days and all are equally popular, with an eighth cached:

| Fleet | Dashboards a second | p99, ms |
|---|---|---|
| `scada` | 45 (`da4c792`) | 339 |
| | 60 | **8,700** with retries: the cores are overloaded |
| `mixed` | 50 | 499 |
| | 70 (`9c309b2`, a seventh cached) | 380 |

- **`m4` fills the disks.** It needs a leaf at each column's edge, and 700 users with a burst then have a p99 of over 10 s (`da4c792`).
- **Files need their tiers first.** After an upgrade or a bulk load, long charts have a p99 of 4 to 5 s under this load until the files are rewritten (`626dc8e`). Idle, this cluster did that in about 10 minutes.

### One cold chart

240 series as Arrow on those clusters, idle, after a restart with nothing cached, at `5fc5b4f`. Each cell is wall ms / reads / MB of all disks, the mean of two boards or in the last two rows of one.
Where both releases answered, the bodies were identical.

| Range | `scada` in 0.2.0 | `scada` | `mixed` |
|---|---|---|---|
| 1 day | 103 / 2,550 / 41 | 84 / 1,050 / 38 | 224 / 940 / 72 |
| 7 days | 204 / 11,500 / 217 | 125 / 2,100 / 129 | 169 / 2,900 / 305 |
| 30 days | 744 / 58,000 / 779 | 183 / 3,500 / 192 | 170 / 5,400 / 341 |
| 90 days | 1,480 / 114,000 / 974 | 274 / 7,200 / 264 | 229 / 12,700 / 573 |
| 90 days, `lttb-time` with gaps | 4,494 / 269,000 / 1,304 | 350 / 9,500 / 294 | 362 / 15,600 / 598 |
| 90 days, `m4` | 3,762 / 562,000 / 3,382 | 961 / 29,400 / **2,214** | 1,184 / 64,800 / **4,194** |

0.2.0's rows for 30 and 90 days may include up to 15,000 reads and 60 MB of a compaction that was still going on.

## Against 0.2.0

Six nodes with everything in memory. Each release has its own program, generator and data, and its default answers. Cells are medians, with the lowest and highest.
No request failed, and all 131 checked series of each were exact.

```sh
shardline bench --dir s --devices 4 --history 90d --burst 700 --fault pause:busiest --duration 15s --fault-for 15s --recover-for 1s --warm-up 4s --checks 1 --check-series 1
```

| 700 users and a burst, with the busiest node paused, ms | 0.2.0 | Now |
|---|---|---|
| All dashboards, p50 | 14.0 (13.6-14.1) | 11.7 (11.1-12.3) |
| All dashboards, p99 | 183 (125-190) | 112 (99-176) |
| 200 series of 90 days, p50 | 111 (109-112) | 94 (89-95) |
| 200 series of 90 days, the slowest | 306 (213-425) | 177 (157-221) |
| Writes, the slowest | 235 (116-326) | 113 (19-211) |
| CPU a dashboard | 53.9 (52.4-60.2) | 45.9 (42.9-49.7) |

The ranges of the tails overlap, so three runs do not establish those gains.

```sh
shardline bench --dir s --devices 4 --no-writes --history 90d --serial --class 1hx200,1dx200,7dx200,30dx200,90dx200 --duration 1500ms --warm-up 2s --checks 1 --check-series 1
# for the walk: --dir w --fleet walk --end 2027-01-01T00:00:00Z in place of the first three flags
```

| 200 series | CPU ms, 0.2.0 | Now | Wall ms, 0.2.0 | Now |
|---|---|---|---|---|
| `scada`, 1 hour | 23.5 (23.0-23.5) | 24.2 (23.4-24.5) | 9.1 | 6.5 |
| 1 day | 84.7 (82.5-174) | 87.1 (82.3-88.5) | 18.6 | 14.9 |
| 7 days | 247 (237-278) | 250 (248-258) | 35.9 | **39.2** |
| 30 days | 343 (319-382) | 266 (253-283) | 61.7 | 52.6 |
| 90 days | 534 (532-774) | 381 (380-382) | 91.4 | 72.6 |
| `walk`, 1 hour | 27.0 (23.5-27.2) | 21.9 (21.9-22.9) | 12.3 | 6.9 |
| 1 day | 58.6 (53.2-60.3) | **64.4** (63.2-64.6) | 15.4 | 12.0 |
| 7 days | 273 (260-279) | **337** (328-337) | 36.3 | **43.5** |
| 30 days | 306 (287-317) | 254 (253-255) | 43.1 | 43.2 |
| 90 days | 486 (448-496) | 338 (330-352) | 61.7 | 58.8 |

These runs predate [skimming](../../docs/internals/error-bound.md#skimming) with AVX2, which is for the rows in bold.

- **Some signals take more CPU to sample**, in the sampler alone (`53aa77c`, a shared host): counters 1.1 to 1.45 times, state signals 1.1 to 1.4 times from 30 days, slow
  jittered sensors up to 1.6 times from 7 to 30 days, and `m4` 1.2 times from 30 days.
- **Loading is slower.** In one run of all four at once, `scada` took 159 s against 140, and the walk 129 s against 93. Their tiers then took 287 and 49 s more.

## Reads of a cold chart

```sh
go run ./experiments/cold -series scada -days 1,7,30,90     # and -series mixed; -method lttb-time -gaps
```

KB / reads for one series with nothing cached, through the whole protocol, without the files' directories.

| | 1 day | 7 days | 30 days | 90 days | 90 days in 0.2.0 |
|---|---|---|---|---|---|
| `scada`, `lttb` | 135 / 3 | 535 / 8 | 815 / 14 | 1,141 / 29 | 4,053 / 424 |
| `scada`, `lttb-time` with gaps | 140 / 4 | 536 / 8 | 827 / 18 | 1,175 / 38 | 6,133 / 1,245 |
| `mixed`, `lttb` | 273 / 4 | 1,262 / 11 | 1,541 / 23 | 2,516 / 49 | 6,246 / 822 |
| `mixed`, `lttb-time` with gaps | 274 / 4 | 1,268 / 13 | 1,608 / 34 | 2,616 / 64 | 10,350 / 2,075 |

The last column, and the two limits below, were counted at `94b5e4c`†.

- **`m4` has no sieve.** With a read counted as 32 KB, 90 days cost it 13.4 MB of `scada` and 26.5 MB of `mixed`, over six times what they cost `lttb`.
- **Nor have smooth curves, or series with many sentinels.** 90 days of `arc` read 41 MB in 309 reads, and of `sentinel` 10 MB in 87.

## Disk

Bytes a point of one copy, for a week of one device, with pyramids and tiers. `go run ./compare/clickhouse --dir DIR --fleet FLEET` prints the like for a whole cluster.

| Fleet | Shardline | 0.2.0 | ClickHouse, with its best codecs for one table |
|---|---|---|---|
| `walk` | **1.55** | 1.62 | 1.38 |
| `scada` | 1.51 | 1.56 | |
| `mixed` | 3.19 | 3.20 | 3.71 |

Seven real series took 0.8 to 4.3 bytes. **ClickHouse was smaller on five of them**, by up to 2.1 times, as it gains where a few values keep coming back.

## Warm charts

```sh
go run ./compare/clickhouse --dir DIR     # and --fleet mixed --scan; --devices 600 --memory 2
```

CPU ms of all 6 nodes for 200 series, with no result cache, beside ClickHouse 26.7.2.1. They move by a fifth between runs.

| Fleet | Range | Compact | Arrow | JSON | ClickHouse's cheapest plan | That over compact |
|---|---|---|---|---|---|---|
| `walk`, AVX-512 | 1 hour | 24 | 29 | 37 | 95 | 3.9 |
| | 1 day | 40 | 47 | 54 | 613 | 15.5 |
| | 7 days | 128 | 132 | 138 | 2,973 | 23 |
| The same with 600 series, more than gateways copy | 1 day | 58 | 64 | 73 | 666 | 11.6 |
| | 7 days | 176 | 176 | 193 | 3,853 | 22 |
| `mixed`, AVX-512, one round at `afcec3a` | 1 day | 58 | 62 | 75 | 1,093 | 18.7 |
| | 9 days | 241 | 235 | 258 | 9,616 | 40 |
| `walk`, AVX2 | 1 hour | 23 | 31 | 36 | 103 | 4.4 |
| | 1 day | 63 | 67 | 80 | 673 | 10.7 |
| | 7 days | 339 | 335 | 355 | 4,157 | 12.3 |
| | 90 days | 351 | 381 | 383 | 43,775 | 125 |
| `mixed`, AVX2 | 1 hour | 33 | 37 | 50 | 204 | 6.1 |
| | 1 day | 102 | 112 | 122 | 1,517 | 14.9 |
| | 7 days | 348 | 365 | 396 | 9,963 | 29 |
| | 9 days | 409 | 403 | 421 | 11,878 | 29 |

- A plain scan in memory takes 3.2 times our CPU for nine days of `mixed` as JSON, and 2.4 times with AVX2.
- **The AVX2 figures predate its [skimming](../../docs/internals/error-bound.md#skimming)**, which takes 40% off the sampling of a week of the walk, and nothing off a counter's `lttb`.
- **`m4` costs more than `lttb`**: 1.39 times at a day and 0.97 at a week; with AVX2, 1.33, 1.51 and at 21 days 2.55.
- **An arc costs 6 times the walk** at 21 days, where only the walk has a sieve, and 1.1 times up to a week (AVX2, one round).

**Twenty requests, one a panel, cost more than one**: 1.6 times at an hour, 1.36 at a day and 1.05 at a week (`compare/costs --only panels`).

## Cold charts on one host

```sh
go run ./compare/clickhouse --dir DIR --cold     # and --fleet mixed
```

Wall ms / CPU ms / MB / reads for 200 series, just after a restart and with nothing cached. A read is a request to the disk. The host was idle, with AVX2.

| Fleet | Range | Shardline | 0.2.0 | ClickHouse's fastest plan |
|---|---|---|---|---|
| `walk` | 1 day | 55 / 415 / 21 / 524 | 84 / 245 / 26 / 1,674 | 173 / 1,194 / 55 / 700 |
| | 7 days | 105 / 815 / 130 / 975 | 141 / 740 / 162 / 3,122 | 482 / 4,999 / 525 / 1,274 |
| | 90 days | 282 / 3,365 / 166 / 5,194 | | 2,824 / 41,064 / 2,148 / 1,810 |
| `mixed` | 1 day | 82 / 500 / 56 / 556 | 271 / 560 / 85 / 7,156 | 243 / 2,004 / 219 / 747 |
| | 7 days | 259 / 1,800 / 311 / 3,546 | 513 / 1,220 / 411 / 9,224 | 934 / 11,245 / 947 / 1,207 |

0.2.0 held 14 days of the walk, and the others 90. With 14 days ClickHouse reads 332 MB for a week.

## Refreshes

```sh
shardline bench --fleet scada --devices 40 --history 7d --class 1h:35,1d:45,7d:17,7dx200:3 --rate 0 --boards 25000
```

Six nodes keep 25,000 distinct boards, each refreshed every 10 s, at a p99 of 32 to 38 ms on 21 cores. **A run with 40,000 collapsed**, with refreshes and writes
waiting 20 s or more. The likely cause is the generator's limit on open files, as 3 nodes on 4 cores refused such an excess quickly, but that was not confirmed.

For 200 series of the `walk`, by `lttb-time`, beside live writes. CPU is at two refreshes a second for each board, and bytes are of refreshes 10 s apart.

| Range | Open: CPU ms, kB | Refresh: CPU ms, kB of answer + request | Cold reads: open, refresh in a steady state |
|---|---|---|---|
| 1 day | 69, 700 | 10.8, 8.8 + 7.2 | 628, 3.2 |
| 7 days | 345, 850 | 12.0, 9.2 + 8.7 | 2,116, 1.6 |

About 2% of `scada`'s lines are periodic enough to change in every pick, and come whole.

## Aggregates

```sh
GOMAXPROCS=8 go run ./compare/clickhouse --dir DIR --aggregates --history 21d
```

200 series over 21 days of the `walk`, warm. Each cell is CPU ms, then wall ms. The other two scan a plain table of raw points, with no rollups, and their means are not exact.

| Windows | Functions | Shardline, 6 nodes | ClickHouse | VictoriaMetrics |
|---|---|---|---|---|
| 1 | `last` | 7.2, 3.7 | 4,192, 163 | 3,355, 441 |
| 1 | `count`, `mean`, `min`, `max` | 12, 5.9 | 2,778, 162 | 4,010, 520 |
| 1,500 | `mean` | 280, 41 | 7,480, 359 | 3,660, 528 |
| 1,500 | `count`, `mean`, `min`, `max` | 440, 92 | 7,350, 333 | 4,690, 836 |
| 1,500 | the `m4` chart | 273, 61 | | |

The last values of 240,000 series come in 0.45 s as JSON while they are being written, and in 0.87 s once all are sealed.

## Ingest

```sh
bench --fleet mixed --devices 40000 --traffic posts --history 0 --class 5m:97 --class 5mx200:3 --rate 70 --slice 20m --warm-up 30s --duration 30s --windows N
```

40,000 turbines post 3 million points a second of 2.4 million series, each sensor on its own clock, beside 70 dashboards a second. The 16 nodes have `--memory 1800MiB`.
Over 27 minutes, in which one window closed, they used 11.9 cores: 9.7 at the least, and up to 14.3 while compacting. They held 22.7 to 25.7 GB beside the page cache, and the largest 1,695 MB of its 1,887.

| In each minute, ms | Dashboards' p99 | Writes' p99 | Slowest write |
|---|---|---|---|
| Healthy | 60 to 140 | 235 to 450 | **1,510** |
| A node paused for 25 s | 130 | 441 | 5,432 |
| The control leader paused | 126 | 608 | 5,271 |
| The control leader killed | 136 | 469 | 1,313 |

No request failed, though some 5xx answers were retried, and all 222 checked series were exact. A paused node's own turbines wait out their timeout of 5 s before they try another.

**An hour** of that load, with windows and retention of 40 minutes and a node killed for good, ran only on an earlier build, which took 15 to 18 cores. Memory stayed at 23 to 25 GB, and no request failed.

- **Disk had not levelled off** by the end, as the first window had not wholly expired.
- **When expiry began**, writes' p99 rose to 1,164 ms and that of 200-series dashboards to 1,249. Retried 5xx answers rose from 0.1% to 2% of writes, for a cause that was not found.
- **Of 386 checked series, 2 lacked their oldest points.** The counts match the retention cut-off, which `bench` knows nothing of, but that could not be confirmed.

### Ingest against VictoriaMetrics

```sh
GOMAXPROCS=8 go run ./compare/ingest --dir DIR --history 30m --duration 48s --turbines 12000 --only peer,threaded,posts
```

Million points per CPU-second, by line protocol. Shardline syncs every write before it answers. VictoriaMetrics 1.79.5 keeps one copy and does not sync.

| Requests | VictoriaMetrics | 1 node | 3 copies | 0.2.0: 1 node | 3 copies |
|---|---|---|---|---|---|
| Live posts of 300 points, at 900,000 points/s | 0.35 | 0.69 | 0.39 | 0.44 | 0.22 |
| 12,000 points, 60 a line | 0.68 | **1.93** | **0.75** | 2.12 | 0.77 |
| 12,000 points, a device each | 0.62 | **1.06** | **0.51** | 1.16 | 0.58 |
| A backfill of posts, oldest first | | | 0.28 | | 0.26 |
| The same, between sealed points | | | 0.19 | | 0.18 |

**Large requests with shared times cost up to a sixth more than in 0.2.0.** With three copies and a device for each point, they cost more than in VictoriaMetrics.

## Many series

```sh
bench --fleet mixed --devices 40000 --history 13m --slice 1m --end 2027-01-01T00:13:00Z --no-writes --load-only
```

2.4 million series in 13 windows, as many as 90 days have, on the same 16 nodes. The windows are short, so this shows the index and not the disks.

| | |
|---|---|
| Live heap | 124 to 173 MB a node: 330 bytes for each copy of a series |
| From `kill -9` to `/ready` | 0.77 s for one node; 1.2 to 1.7 s for all 16 with nothing cached |
| A chart over all windows, p50 / p99 | 13 / 35 ms for one series, 45 / 94 ms for 200 |
| Look-ups | 206 ms for all label names, 139 ms for 4,000 values of one, 27 ms for series by a pattern |

## Scale-out

```sh
bench --devices 120 --history 1d --uniform --no-seal --rate R --step-up S --warm-up 3s --duration 10s
```

The last step at which every class had a p99 under 1 s, in two runs. Nodes have `--memory 1GiB`, so a gateway can copy under a tenth of the data. All 222 checked series were exact.

| Machines | Dashboards a second | Of linear | CPU ms a dashboard | Busiest node over the mean |
|---|---|---|---|---|
| 6 | 229, 253 | | 25, 23 | 1.03, 1.04 |
| 48 | 1,331, 1,417 | **73%, 70%** | 29, 28 | 1.09 |

By the nodes' own CPU it is 84 to 85%. The rest is probably the tunnels, as a dashboard makes twice the calls, but that was not measured apart.

## 1,000 nodes

```sh
bench --history 1d --slice 13h --no-seal --rate 70 --warm-up 0s --duration 20s --fault external --fault-for 45s
```

Each machine has 20 nodes (`--cores 1 --memory 1GiB`), and every node is a gateway. The cluster forms in 20 to 22 s. No request failed, and every checked series was exact.

| p99, ms | 1 hour | 1 day | 200 series of a day |
|---|---|---|---|
| The first 20 s, when no gateway has connections | 788 | **1,224** | **1,130** |
| The control leader's machine paused | 399 | 685 | 735 |

Writes had a p99 of 311 ms in the pause. After 2,500 `scada` turbines were loaded into 13 windows, the fullest node held 2.17 times the mean, and within 2 minutes 1.08 by `status`, or 1.22 by `du`.
**With 40 turbines in 3 windows it is 9.2**, as there are then fewer files than nodes.

## Faults

```sh
go run ./check remote --url NODES --for 7m && go run ./check verify history.jsonl.zst --faults faults.json
```

The [history check](../../docs/internals/history-check.md) found every promise kept in 149,173 requests. None of 5.4 million acknowledged points was lost, and 32,369 charts, 18,332 patched lines and
6,683 aggregates equalled the reference. A power loss kills the processes and drops what was not synced. The lists of unreachable ranges were not probed.

| Fault | Failed requests through other nodes | Slowest chart, write |
|---|---|---|
| One node loses power, briefly or until its copies are rebuilt | 0 of 18,688 | 208, 293 ms |
| One is cut off both ways, one way, or from one other | 0 of 19,307 | 75, 608 ms |
| Two are cut off from three | 186 of 3,180, all explicit errors | 516 ms, 4.0 s |
| All five lose power | All are ready 1.2 s after their start | |

## Overload

In the simulation (`go test ./internal/sim/overload ./internal/gateway`), a cluster that is offered three times its capacity answers 93 to 99% of that capacity through 6 gateways, also with a node paused,
and about 90% through 300, which was not tried on real machines. The p99 of refusals is 0.5 to 0.8 s.

On five real nodes that share two cores (the history check's [overloads](../../docs/internals/history-check.md#overloads)), another client's slowest dashboard takes 0.4 to 0.9 s beside a flood of huge queries or of writes.

- **That leaves little margin to 1 s.** Another client's large writes sometimes take 1.1 to 1.3 s, and where the host takes a tenth of a virtual machine's time, several of the check's rules fail.
- **A flood of backfill twice caused elections**, for a cause that was not found.
- **Floods of writes that follow each other** store less than the capacity.
- **A stall of over 750 ms on every node** looks like an excess of writes, and gets some refused.
- **Where one request for each gateway is seconds of the whole cluster's work**, a flood's first wave times out.
- **Nodes of `--memory 256MiB` with every share full** peaked at up to 260 MiB while the heap left 56 MiB free, and at 228 to 243 in five runs with 72. The release leaves 68.

## Deletes

| `shardline admin delete` of | Answered in | Dashboards' p99 |
|---|---|---|
| A day of 200 series, 22.6 million points, on one node with nothing cached | 35 to 56 ms, in three runs | |
| 20 s of 600,000 series, on 6 nodes that take 750,000 points a second | 0.39 s sealed, 0.55 s unsealed | From 7 to 16 ms |
| All of 2.4 million series | 1.3 s | From 6 to 46 ms, and later up to 86 |

## Backup

One node with 1.3 billion points in 2.2 GiB, on one virtual disk that also holds the store. Ranges are of three runs.

| `shardline` | MiB/s | CPU-seconds | Eight `dd` copying the same files, MiB/s |
|---|---|---|---|
| `backup` to a directory | 470 to 610 | 3 to 7 | 570 to 620 |
| `restore` from it | 490 to 560 | 7 to 10 | 530 to 620 |
| `restore` with another number of groups | **72** | 113 | |
| `backup` to SeaweedFS on loopback, of 400 MiB | 420 to 510 | | |
| `restore` from SeaweedFS | 680 | 6 | |

### Backup of a cluster

2.07 billion points of `scada` in 2.9 GiB, to SeaweedFS on a machine of its own. Each node's disk or link was capped, so that the store is not the limit.

| Seconds, and share of the cap that was used | Disks of 30 MiB/s | Links of 240 Mbit/s | No cap |
|---|---|---|---|
| `shardline backup` | 20.4, 97% | 23.5, 89% | 13.7, and 1.1 for the next (`f822f02`) |
| `shardline restore`, on the fullest node | 77.7, 94% | 154, **50%** | 24.0 |

**A transfer that fills a link delays heartbeats, so leaders change**: 63 times in that backup, and 102 in that restore. At `f822f02`, with a node killed midway, a backup was whole in 33 s and a restore in 23.5 s.

## The same 16 machines in one morning

700 users and a burst on `scada` with an eighth cached, as p99 in ms for three runs each. The builds differ only in load control, and what the hosts took from the machines mattered more than that.

| Commit | Most that a host took from one machine | All, healthy | All, a node paused | 200 series of 90 days, healthy | Paused |
|---|---|---|---|---|---|
| `5b5dc89` | About 40%, and 5 to 15% from five more | 334, 343, 479 | 473, 375, 532 | 995, 685, **1,920** | **2,213**, 630, **3,586** |
| `1af01db`, just after a window closed | 9% | 214, 243, 185 | 224, 247, 178 | 286, 438, 281 | 384, 369, 231 |
| `d60a699`, which [shuns a starved node](../slow-links-and-nodes.md) | 30% | 342, 252, 329 | 289, 301, 416 | 753, 662, 521 | 659, 467, 587 |

One cold chart of 90 days took 445 ms at `5b5dc89` and 515 at `d60a699`, where `5fc5b4f` had taken 274 on other machines, with the same reads. On one idle host the walk's cold 90 days also rose, from 282 ms and 166 MB to 388 and 207.
We did not find how much of that is the hosts and how much is the code.
