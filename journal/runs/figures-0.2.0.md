# Release 0.2.0 on one machine
Status: a record of runs on release 0.2.0. [performance.md](../../docs/performance.md) has today's figures.

These were its figures, and [performance.md](../../docs/performance.md) has the current ones. [benchmarks.md](../../docs/internals/benchmarks.md) explains the commands, and
[ingest-0.2.0.md](ingest-0.2.0.md) has the figures and targets for writes, backfill and bulk loading. Line
protocol **misses its CPU targets** there. Misses are in bold.

Unless a section says otherwise, the machine is an otherwise idle 32-core AMD EPYC virtual machine with 125 GB of
memory. It runs 6 nodes with 3 copies, and the load generator. A figure is the median of three runs, with the lowest
and highest in brackets. CPU time is that of all nodes, encoding included.

## 700 users

```sh
shardline bench --dir data --devices 4 --history 90d --burst 700 --fault pause:busiest --fault-for 30s
```

Commit `d6f23c0`, 2.3 billion points, beside live writes of 300 points/s. Each 30 s window has 70 dashboards/s, and 700
more within its first 5 s. The targets are a p99 under 250 ms when healthy, and under 500 ms with the busiest node
paused. Every class met both in every run. No request failed or was refused, and all 269 checked series were exact.

| Class, waits in ms | Healthy p50 | p99 | Slowest of all runs | Paused p50 | p99 | Slowest of all runs |
|---|---|---|---|---|---|---|
| 1 hour | 7.2 | 18 (17-19) | 59 | 7.9 | 111 (104-153) | 285 |
| 1 day | 9.0 | 24 (23-32) | 67 | 9.4 | 115 (111-166) | 274 |
| 7 days | 16 | 46 (36-90) | 95 | 16 | 98 (43-172) | 224 |
| 30 days | 27 | 52 (48-87) | 87 | 27 | 114 (67-160) | 277 |
| 90 days | 23 | 87 (76-104) | 104 | 26 | 213 (78-349) | 349 |
| 90 days, 200 series | 70 | 115 (93-120) | 120 | 68 | 137 (110-310) | 310 |
| The 700 extra opens | 9.3 | 73 (69-96) | 115 | 9.8 | 205 (174-245) | 349 |
| All dashboards | 9.0 | 72 (68-84) | 120 | 9.5 | 131 (111-133) | 349 |
| Writes | 5.9 | 12 (8.9-12) | 14 | 6.4 | 111 (106-112) | 357 |

A dashboard of this mix costs 0.049 CPU-s (0.049-0.052) when healthy, and 0.047 (0.046-0.049) in the pause. The two
90-day classes have under 100 dashboards a window, so their p99 is the window's slowest.

The busiest node leads the control group. If it stops with a write in flight, all charts wait for its successor, which takes 200 to 300 ms and
sets the paused figures. Under heavy ingest that is the usual case. A pause of another node delays only the few requests that go through it.

### The highest rate

```sh
shardline bench --dir data --devices 4 --history 90d --rate 490 --step-up 1.15 --duration 8s --warm-up 2s
```

Commit `d6f23c0`. Every class kept its p99 under 1 s at 745 dashboards/s in all three runs, and at 857 in one. A step lasts only 8 s, so a sustained
rate may be lower. With only 240 series, gateways have [copies](../../docs/internals/queries.md#copies-of-popular-runs) of much of the data.

| Dashboards/s | p99 of 200 series x 90 days, ms, in each run | Refused and sent again | Cores used by the nodes |
|---|---|---|---|
| 490 | 156, 180, 250 | 0 | 19 |
| 564 | 152, 161, 191 | 0 | 20-21 |
| 648 | 209, 322, 172 | 0 | 23-24 |
| 745 | 667, 635, 375 | 8, 2, 0 | 26-27 |
| 857 | 2,061, 2,063, 698 | 188, 40, 8 | 29 |
| 986 | 5,796 | 1,020 | 29 |

## Against ClickHouse

```sh
go run ./compare/clickhouse --dir cmp --duration 2s
```

Commit `d6f23c0` beside ClickHouse 26.7.2.1: 200 series of a 1 Hz noisy walk, 90 days of it, to 1,500 points each, warm.
There is no result cache. The usual plan is 16 `GROUP BY`s up to a day, and a query a series beyond. The targets are held to
whichever plan is cheapest.

| Range | ClickHouse's plan | Wall ms | CPU ms |
|---|---|---|---|
| 1 hour | 16 `GROUP BY`s (usual, fastest) | 13.8 (11.7-14.1) | 158 (151-176) |
| 1 hour | One `GROUP BY` (cheapest) | 48 (47-50) | 118 (113-121) |
| 1 day | 16 `GROUP BY`s | 46 (44-47) | 591 (560-601) |
| 7 days | A query a series (usual, fastest) | 268 (261-5,129) | 4,072 (3,989-9,226) |
| 7 days | 16 `GROUP BY`s (cheapest) | 272 (264-303) | 3,461 (3,048-3,614) |
| 90 days | A query a series | 2,224 (2,034-2,402) | 35,421 (32,361-37,012) |

| Range | Shardline's answer | CPU ms | Times less than the cheapest plan | Target (aim) | Wall ms | Times faster than the fastest plan |
|---|---|---|---|---|---|---|
| 1 hour | Arrow | 33 (30-38) | 3.6 | 3 (10) | 11.1 (10.8-11.6) | 1.2 |
| 1 hour | JSON | 40 (39-43) | **2.9** | 3 (10) | 12.5 (11.9-13.6) | 1.1 |
| 1 day | Arrow | 54 (51-57) | 10.9 | 5 (15) | 12.1 (10.5-13.2) | 3.8 |
| 1 day | JSON | 64 (58-79) | 9.2 | 5 (15) | 13.5 (12.5-14.0) | 3.4 |
| 7 days | Arrow | 207 (183-209) | 16.7 | 15 (40) | 23 (19-24) | 11.5 |
| 7 days | JSON | 203 (200-214) | 17.0 | 15 (40) | 22 (21-24) | 12.2 |
| 90 days | Arrow | 400 (308-400) | **89** | 100 (300) | 47 (29-49) | 48 |
| 90 days | JSON | 380 (303-421) | **93** | 100 (300) | 42 (28-47) | 53 |

The wall target is to be faster at every range, and 10 times faster at 90 days. No aim is reached. The ratios move from run to run by more than their
distance from the targets: at commit `1f77c1f` both systems were slower, and the 90-day ratios were 104 and 99.

On disk a copy takes 1.65 bytes a point, pyramid and logs included, against ClickHouse's 1.38. That is 1.19 times as
much, and the target is at most 1.25. Files that a compaction has replaced stay for 65 s, for old snapshots: a fresh 21-day load took 2.70
bytes a point after 45 s, and 1.62 after 90 s.

## Against the baseline

The tag `baseline`, commit `19fbda2c644253522d8ac04f3e7f02e6291cb36e`, is the first that did the whole job.
It and commit `97fdafa` ran in turn, each with its own program and data. The load is light, for the baseline's sake.

```sh
shardline bench --dir data --devices 4 --history 7d --warm-up 1s --checks 1 --rate 8 --duration 15s
shardline bench --dir data --devices 4 --history 7d --warm-up 1s --checks 1 --serial --class 1hx200,1dx200,7dx200 --duration 2s
```

| | `baseline` | `97fdafa` | Times less |
|---|---|---|---|
| 8 dashboards/s: p99, ms | 4,222 (3,780-7,804) | 56 (51-59) | 76 |
| 8 dashboards/s: p50, ms | 94 (39-1,983) | 9.5 (9.3-12) | 9.9 |
| 8 dashboards/s: CPU ms a dashboard | 1,665 (1,585-4,194) | 58 (49-67) | 29 |
| 200 series, 1 hour: CPU ms | 164 (160-172) | 23 (21-23) | 7.3 |
| 200 series, 1 day: CPU ms | 1,483 (1,460-1,526) | 68 (68-72) | 22 |
| 200 series, 7 days: CPU ms | 18,010 (15,750-22,690) | 213 (208-216) | 85 |
| 200 series, 1 hour: wall ms | 26 (26-26) | 9.5 (9.2-10) | 2.7 |
| 200 series, 1 day: wall ms | 134 (127-135) | 17 (17-18) | 7.9 |
| 200 series, 7 days: wall ms | 3,098 (2,830-3,487) | 39 (39-40) | 79 |
| Disk of all nodes, MiB | 8,278 | 957 | 8.6 |

In its first run, 13 of the baseline's 115 dashboards timed out. No other request failed, and every checked series was exact. A run at 8 dashboards/s has only
97 to 149 of them, and the baseline answered one 7-day dashboard in each serial run.

## Methods, panels, small requests and cold data

```sh
go run ./compare/costs --dir cmp --duration 1s --ranges 1h,1d,90d --only methods,panels,small,cold
```

Commit `d6f23c0`, on 90 days of the walk. Ratios are those of the medians.

| 200 series | Target | 1 hour | 1 day | 90 days |
|---|---|---|---|---|
| `lttb`, wall ms | | 13 (11-13) | 14 (12-14) | 43 (39-45) |
| `lttb`, CPU ms | | 34 (31-36) | 60 (51-61) | 413 (393-420) |
| `lttb-time`, CPU over `lttb`'s | At most 1 | 1.00 | **1.03** | **1.04** |
| `m4`, CPU over `lttb`'s | At most 1 | **1.18** | **1.57** | **1.06** |
| 20 panel requests, CPU over one request's | At most 1.5 | **2.22** | **1.54** | 1.05 |

The difference between `lttb-time` and `lttb` is within the noise.

| | Target | Measured |
|---|---|---|
| One series over an hour | Under 5 ms | 2.8 ms (2.8-2.9) |
| A cold 90-day dashboard: share of its series' 2,522 MB that is read | At most a third | 28% (27-29) |
| The same: wall time | | 1.96 s (1.85-2.05) |

## Shapes

```sh
go run ./compare/costs --dir cmp --rounds 1 --duration 1s --only shapes --history 21d --ranges 1h,1d,21d
```

Commit `f6391c4`, one run of each shape, on a busy host. The figures are CPU time over the walk's, and the target is at most 3.

| Range | `counter` | `ramp` | `flat` | `arc` | `bits` | `sentinel` | `jitter` | `sparse` |
|---|---|---|---|---|---|---|---|---|
| 1 hour | 1.16 | 0.96 | 1.08 | 0.99 | 1.70 | 0.92 | 1.10 | 0.28 |
| 1 day | 1.08 | 1.75 | 2.04 | 1.17 | 1.38 | 0.95 | 1.35 | 0.30 |
| 21 days | 1.50 | 2.39 | 1.54 | **3.57** | 1.23 | 1.68 | 1.36 | 0.15 |

At 90 days, shapes were measured only [in the search alone](../search-tuning.md), without a cluster. There an
arc costs **3.1** times the walk, and `m4` **1.3** times `lttb`. On jittered times, `lttb-time` and `m4` cost **1.4** and
**1.5** times `lttb`. A cold arc [reads](../pyramid-summaries.md) **42%** of its bytes, against a target of a third.

## Pausing and killing each node

```sh
shardline bench --devices 4 --history 90d --fault pause:each,kill:each --write-every 100ms --duration 10s --fault-for 5s
```

One run of commit `2e4aa16` at 70 dashboards/s. The targets are no failed request, the slowest dashboard under 1 s, and a write p99
under 1 s. All were met, and all 538 checked series were exact. When healthy, the slowest dashboard took 123 ms and the write p99 was 12 ms.

| Node | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Paused: slowest dashboard, ms | 320 | 95 | 120 | 108 | 158 | 102 |
| Paused: write p99, ms | 285 | 112 | 152 | 25 | 12 | 12 |
| Killed: slowest dashboard, ms | 158 | 71 | 74 | 140 | 86 | 111 |
| Killed: write p99, ms | 197 | 148 | 103 | 11 | 12 | 12 |

## Tools

These tables were on the pages of the tools.

### Import

Wall time of `shardline import` into `shardline up --nodes 6`, all on one 32-core AMD EPYC that was busy with other work.
The large tables are 2 million rows of 10 turbines by 10 sensors, with random two-decimal values.

| File | Points | Time |
|---|---|---|
| CSV, 1.8 MB, a year of one turbine | 144,000 | 0.3 s |
| CSV, 162 MB | 20 million | 4.4 s, in 250 MB of memory |
| Parquet, 38 MB | 20 million | 4.5 s |
| Line protocol, 56 MB | 5 million | 1.4 s |
| Export | 20 million | 2.3 s |
| CSV of 600,000 series | 1.8 million | 4.9 s |

### Query and export

Wall time against `shardline up --nodes 6`, all on one 32-core AMD EPYC that was busy with other work. The 20 million points
are 100 series of random two-decimal values.

| Command | Points | Time | Size |
|---|---|---|---|
| `query`, one series | 1,500 of 48,000 | 0.04 s | |
| `query -f csv`, 200 series | 300,000 of 40 million | 0.2 s | |
| `export`, one series | 48,000 | 0.07 s | |
| `export` | 20 million | 1.7 s | 78 MB |
| `export -f arrow` | 20 million | 0.8 s | 320 MB |
| `export -f csv` | 20 million | 2.3 s | 1.4 GB |
| `export`, 600,000 series | 1.8 million | 11 s | |

### InfluxQL

On `shardline up --nodes 6` on a 32-core AMD EPYC, `curl` gets one short
series in 4 ms, and 100 series of 200,000 points, sampled to 1,500, in 34 ms. Over 600,000 series, the editor's `SHOW`
statements take 0.13 to 0.18 s.

## Idle nodes, and TLS

All nodes on one 32-core machine that other work kept busy, with `shardline up --nodes N`, idle after a minute.
Resident memory includes 24 MiB of the program, which the nodes share.

| Nodes | Ready in | Median node: CPU, memory, sockets | Control leader: CPU, memory, sockets |
|---|---|---|---|
| 6 | 0.5 s | | |
| 100 | 1.6 s | 0.48% of a core, 33 MiB, 11 | 2.3%, 38 MiB, 111 |
| 300 | 11 s | 0.33%, 40 MiB, 11 | 5.4%, 46 MiB, 311 |
| 1,000 | 26 s | 0.27%, 39 MiB, 7 | 8.3%, 69 MiB, 1,005 |

TLS between 6 nodes added 13% to the CPU of a dashboard (`shardline bench --fleet walk --class 1hx200`, with and without
`SHARDLINE_SECRET`).

## The budget

These are 200 series to 1,500 points on 48 simulated nodes, in MiB. Each cell has the worst of a walk, a zig-zag, a ramp and an arc
(`go test ./internal/gateway -run - -bench Budget -benchtime 1x`).

| Slices a series | `lttb`: reserved | held | moved | `m4`: reserved | held | moved |
|---|---|---|---|---|---|---|
| 1 | 9.5 | 5.5 | 4.4 | 37 | 19 | 16 |
| 13 | 20 | 12 | 8.8 | 38 | 21 | 17 |
| 400 | 64 | 37 | 51 | 61 | 41 | 25 |

## The simulation

At commit `2e4aa16`, seeds 1 to 3,000 of whole nodes pass, and every mutant is caught; `old-checkpoint` takes until seed 1764.
Seeds 1 to 10,000 of both `TestSimulation`s last ran at `39f2464`, and passed. The whole nodes then ran for
110 virtual hours, with 1.3 million acknowledged writes and 520,000 checked snapshots.
