# The figures of release 0.3.0
Status: a record of the runs on release 0.3.0.

These are the figures of release 0.3.0. [benchmarks.md](../../docs/internals/benchmarks.md) explains the commands and the fleets, and `bench` stands for `shardline bench --url NODES`.
Clusters keep three copies, and a dashboard has 1,500 points a series. Every checked answer was exact. Weak spots are in bold.

| Set-up | Hardware | Commit |
|---|---|---|
| **Machines** | 16 AMD EPYC virtual machines of 4 cores, one node each, with mutual TLS between them. Generators have machines of their own, and their waits are pooled | `d60a699`; `533cc19` for ingest |
| **One host** | An idle 32-core AMD EPYC with AVX2, which runs six nodes and the generator. Cells are medians of three runs, with the range | `5b5dc89` |

The release behaves as `533cc19` does. The other two differ from it only in which requests are refused under overload, and `5b5dc89` does not avoid a starved node.
The machines' processors differ by up to two times, their traffic goes through tunnels, and their hosts took up to 30% of a machine's time. Calm hosts give about two thirds of these waits.

## History larger than memory

```sh
bench --history 90d --part I/4 --no-seal --rate 17.5 --burst 175 --fault external     # and --uniform, --method lttb-time --gaps, --class 90dx200
```

The machines hold 2,400 `scada` series of 90 days: 23.3 billion points, and 6.4 GiB of files a node. Live writes go on. Nodes have `--memory 4GiB`, and disks held to 16,000 reads and 500 MiB a second.
Another process takes so much memory that a node caches only the stated share of its files. **700 users** open 70 dashboards a second, and a **burst** is 700 more within 5 s. Each figure is one run of 15 s, and no request failed.

| 700 users: p99, ms | Cached | 1 hour | 1 day | 200 series of 90 days | All |
|---|---|---|---|---|---|
| With a burst, three runs | 1/8 | 170, 122, 141 | 216, 181, 171 | 753, 662, 521 | 342, 252, 329 |
| The same with a node paused | 1/8 | 153, 181, 173 | 178, 240, 250 | 659, 467, 587 | 289, 301, 416 |
| With a burst | All | 169 | 189 | 576 | 342 |
| With a burst, by `lttb-time` with gaps, all boards equally popular | 1/8 | 186 | 228 | 668 | 389 |
| By `m4` | 1/8 | 187 | 274 | **1,274** | 910 |
| All boards equally popular | 1/64 | 208 | 257 | 518 | 330 |
| The same with a burst | 1/64 | **1,829** | **2,465** | **7,957** | **4,574** |

The paused node had been the busiest in the runs before. Which node that is changes from run to run, and it has 1.15 to 1.3 times the mean load.

- **Only long dashboards.** With all of them 200 series of 90 days and equally popular, 45 a second have a p99 of 599 ms. **60 a second overload the cores**, and 9 of 879 gave up after 20 s.
- **Beside full ingest.** With 3 million points a second, expiry, and from the third minute one node's repair, the worst class had a p99 of 452 to 746 ms in each of seven minutes. No window closed in that run.
- **Files need their tiers first.** After an upgrade or a bulk load, long charts take seconds under this load until the files are rewritten. Idle, this cluster does that within 15 minutes.

### One cold chart

240 series as Arrow on those machines, 7 s after all nodes restarted with nothing cached. Reads and bytes are those of all disks.

| Range | Wall ms, two boards | Reads | MB |
|---|---|---|---|
| 1 day | **467**, 277 | 570 | 33 |
| 7 days | 292, 299 | 1,990 | 128 |
| 30 days | 301, 404 | 3,610 | 203 |
| 90 days | **494, 536** | 7,260 | 261 |
| 90 days, `lttb-time` with gaps | 517 | 9,380 | 283 |
| 90 days, `m4` | **1,260** | 28,900 | **2,213** |

### Reads of one series

```sh
go run ./experiments/cold -series scada -days 1,7,30,90     # and -series mixed; -method lttb-time -gaps; -method m4
```

KB / reads with nothing cached, through the whole protocol, without the files' directories.

| | 1 day | 7 days | 30 days | 90 days | 90 days in 0.2.0 |
|---|---|---|---|---|---|
| `scada`, `lttb` | 135 / 3 | 535 / 8 | 815 / 14 | 1,141 / 29 | 4,053 / 424 |
| `scada`, `lttb-time` with gaps | 140 / 4 | 536 / 8 | 826 / 18 | 1,174 / 38 | 6,133 / 1,245 |
| `scada`, `m4` | 138 / 3 | 913 / 7 | 4,144 / 21 | **9,308** / 121 | |
| `mixed`, `lttb` | 273 / 4 | 1,262 / 11 | 1,541 / 23 | 2,516 / 49 | 6,246 / 822 |
| `mixed`, `lttb-time` with gaps | 274 / 4 | 1,268 / 13 | 1,608 / 33 | 2,616 / 64 | 10,350 / 2,075 |
| `mixed`, `m4` | 273 / 4 | 1,999 / 10 | 8,988 / 35 | **17,824** / 259 | |

`m4` needs a leaf at each column's edge, so no [sieve](../../docs/internals/sieve.md) helps it. Nor do smooth curves or series with many sentinels get one.

## Against earlier releases

On one host with everything in memory, in alternating runs. Each release has its own program, generator and data.

```sh
shardline bench --dir s --devices 4 --history 90d --burst 700 --fault pause:busiest --duration 15s --fault-for 15s --recover-for 1s --warm-up 4s
```

| 700 users and a burst, ms | 0.2.0 | 0.3.0 |
|---|---|---|
| p50 | 12.8 (11.8-14.1) | 10.0 (9.9-10.7) |
| p99 | 117 (114-143) | 98 (97-100) |
| p99 with the busiest node paused | 202 (189-227) | 94 (88-146) |
| CPU a dashboard | 59 (54-61) | 38 (38-40) |
| Slowest write | 17 (17-17) | **24** (18-26) |
| Slowest write with that node paused | 244 (239-289) | 103 (22-211) |

With `--serial --class 1hx200,1dx200,7dx200,30dx200,90dx200`:

| 200 `scada` series | CPU ms, 0.2.0 | 0.3.0 | Wall ms, 0.2.0 | 0.3.0 |
|---|---|---|---|---|
| 1 hour | 26 (25-27) | 22 (22-22) | 10.4 | 7.7 |
| 1 day | 85 (79-91) | 60 (58-66) | 18.5 | 14.5 |
| 7 days | 229 (222-258) | 158 (149-177) | 36 | 35 |
| 30 days | 333 (314-336) | 194 (187-219) | 61 | 47 |
| 90 days | 501 (480-545) | 267 (264-328) | 88 | 64 |

The `walk` takes 0.54 to 0.77 of 0.2.0's CPU, but from 7 days on no less wall time. **With AVX-512, signals that get no sieve are [slower than in 0.2.0](../warm-decoding.md)**, by up to 1.3 times on a node.

The baseline, commit `19fbda2`, gathers raw points. With `--devices 4 --history 7d --rate 8 --duration 15s`:

| | Baseline | 0.3.0 |
|---|---|---|
| p50, ms | 145 (58-346) | 9.8 (8.7-10.3) |
| p99, ms | 10,006 (3,807-10,034), which is the timeout | 62 (60-67) |
| CPU ms a dashboard | 2,278 (1,493-2,292) | 54 (45-61) |

## Against ClickHouse

```sh
go run ./compare/clickhouse --dir DIR --duration 2s     # and --fleet mixed --history 9d --scan; --cold
```

200 series on one host, with no result cache, beside ClickHouse 26.7.2.1.

| Warm: CPU ms | Range | Compact | Arrow | JSON | ClickHouse's cheapest plan | That over compact | Wall ms: compact, ClickHouse |
|---|---|---|---|---|---|---|---|
| `walk` | 1 hour | 16 (16-18) | 20 | 25 | 100 (95-123) | 6.3 | 7.1, 14 |
| | 1 day | 40 (36-41) | 44 | 53 | 606 (592-633) | 15 | 12, 49 |
| | 7 days | 180 (161-200) | 178 | 201 | 3,783 (3,471-3,832) | 21 | 37, 296 |
| | 90 days | 226 (134-237) | 231 | 233 | 38,887 (38,875-40,969) | 172 | 48, 2,494 |
| `mixed` | 1 hour | 20 (17-26) | 25 | 36 | 194 (190-202) | 9.9 | 8.8, 20 |
| | 1 day | 63 (59-72) | 68 | 86 | 1,559 (1,444-1,610) | 25 | 17, 139 |
| | 7 days | 220 (217-221) | 211 | 233 | 9,669 (9,268-10,811) | 44 | 35, 758 |
| | 9 days | 272 (216-274) | 260 | 256 | 12,379 (11,280-12,944) | 46 | 36, 880 |

On another host, with AVX-512, the walk's ratios were 5.3, 12, 18 and 175. A plain scan in memory takes 3.6 times our CPU for nine days of `mixed` as JSON. Up to a day it wins in wall time.

| Cold: wall ms / CPU ms / MB / reads | Range | Shardline | ClickHouse's fastest plan |
|---|---|---|---|
| `walk` | 1 day | 75 / 530 / 21 / **849** | 178 / 1,281 / 59 / 717 |
| | 7 days | 117 / 890 / 130 / 976 | 526 / 5,275 / 521 / 1,284 |
| | 90 days | 388 / 4,020 / 207 / **6,001** | 3,139 / 45,934 / 2,148 / 1,794 |
| `mixed` | 1 day | 80 / 530 / 56 / 618 | 232 / 2,069 / 209 / 719 |
| | 7 days | 269 / 1,950 / 269 / **3,604** | 918 / 11,288 / 849 / 1,168 |

One copy of the `walk` takes **1.54** bytes a point against ClickHouse's 1.38, and of `mixed` 3.23 against 3.81. `scada` takes 1.51.

**Twenty requests, one a panel, take more CPU than one**: 2.7 times at an hour, 1.7 at a day and 1.2 at a week (`go run ./compare/costs --dir DIR --only panels`). They end sooner.

## Refreshes

```sh
shardline bench --dir r --devices 40 --history 7d --class 1h:35,1d:45,7d:17,7dx200:3 --rate 0 --boards 40000     # after a run with --load-only, once the tiers are built
```

One host keeps 40,000 distinct boards, each refreshed every 10 s, on 23 cores. Three runs of 30 s had a p99 of **211**, 29 and 31 ms. In three more, whose waits were not kept, **one request failed**.

| 200 series of the `walk`, by `lttb-time` | Open: CPU ms, kB | Refresh: CPU ms, kB of answer + request |
|---|---|---|
| 1 day | 49 (43-49), 701 | 7.7 (6.5-7.9), 7.6 + 5.2 |
| 7 days | 195 (193-197), 851 | 9.6 (9.1-9.8), 7.7 + 7.1 |

CPU includes live writes, and is at 1,000 refreshes a second. Bytes are of refreshes 10 s apart. About 2% of `scada`'s lines change in every pick, and come whole.

## Ingest

```sh
bench --fleet mixed --devices 40000 --traffic posts --history 0 --part I/7 --rate 0 --slice 10m --warm-up 20s --duration 1m --windows 12
# on an eighth generator: --part 0/40000 --rate 70 --class 5m:97 --class 5mx200:3
```

40,000 turbines post 3 million points a second of 2.4 million series, each sensor on its own clock, beside 70 dashboards a second. The 16 machines have `--memory 1800MiB`. This is one run, in which one window closed, and no request failed.

| In each minute | Cores of all nodes | Dashboards' p99, ms | Writes' p99 | Slowest write |
|---|---|---|---|---|
| Healthy, for ten minutes | 8.1 to 10.4; mean 9.0 | 53 to 127 | 216 to 274 | 620 |
| A node paused for 25 s | 8.3 | 65 | 276 | **6,098** |
| A node killed | 8.8 | 100 | 284 | 799 |

A paused node's own turbines wait out their timeout of 5 s before they try another. The nodes held up to 21.3 GiB beside the page cache, and the largest 1,479 MiB.

### Against VictoriaMetrics

```sh
GOMAXPROCS=8 go run ./compare/ingest --dir DIR --rounds 1 --history 30m --duration 48s --turbines 12000 --only peer,threaded,posts
```

Million points per CPU-second by line protocol, in one run on one host. Shardline syncs every write before it answers. VictoriaMetrics 1.79.5 keeps one copy and does not sync.

| Requests | VictoriaMetrics | 1 node | 3 copies |
|---|---|---|---|
| Live posts of 300 points, at 900,000 points a second | 0.35 | 0.95 | 0.61 |
| 12,000 points, 60 a line | 0.92 | 2.36 | **0.84** |
| 12,000 points, a device each | 0.70 | 1.16 | **0.60** |
| A backfill of posts, oldest first | | | 0.24 |
| The same, between sealed points | | | **0.17** |

Clients that use TLS cost more, as only plain connections are [read in rounds](../dock.md).

## Faults

```sh
go run ./check remote --url NODES --for 6m && go run ./check verify history.jsonl.zst --faults faults.json
```

On five machines of 2 cores at `5b5dc89`, the [history check](../../docs/internals/history-check.md) found every promise kept in 121,177 requests. A power loss kills the processes and drops what was not synced.

| Fault | Failed requests through other nodes | Slowest chart, write |
|---|---|---|
| One node loses power | 0 of 3,114 | 165, 266 ms |
| One is cut off | 0 of 13,172 | 759, 363 ms |
| One cannot send | 0 of 13,339 | 919 ms, **1.36 s** |
| Two more are cut off while one has no power | 317 of 696, all explicit errors | 5.0, 4.0 s |
| All five lose power, twice | All are ready 1.3 and 3.5 s after their start | |

## Overload

In the simulation (`go test ./internal/sim/overload ./internal/gateway`), a cluster that is offered three times its capacity answers over 85% of that capacity, through 6 gateways or 300. **With 300 the margin is one point, and other seeds give 82 to 88%.**

The history check's [overloads](../../docs/internals/history-check.md#overloads) put five real nodes on two cores. Another client's slowest request then usually takes 0.3 to 0.6 s.

- **The check's limits of 1 s and no election do not always hold there.** The release kept them on one seed of three, and `d60a699` on all three. The misses were a write of 1.03 s, a dashboard of 2.7 s with a node paused, and two elections.
- **A stall of over 750 ms on every node** looks like an excess of writes, and gets some refused.
- **Where one request for each gateway is seconds of the whole cluster's work**, a flood's first wave times out.
- **With every share of `--memory` full**, a node of 256 MiB peaks at about 200, and one of 512 at about 415. An export of 185,000 series or more can then break off.

## Measured on earlier commits

The journal has the runs that were not repeated for the release, each with its commit.

| Run | Where |
|---|---|
| The `mixed` fleet from disk on 32 machines, and 0.2.0 from disk | [Before 0.3.0](figures-before-0.3.0.md#history-larger-than-memory) |
| Aggregates and last values; deletes | [Aggregates](figures-before-0.3.0.md#aggregates), [deletes](figures-before-0.3.0.md#deletes) |
| 2.4 million series in 13 windows; from 6 to 48 machines; 1,000 nodes | [Many series](figures-before-0.3.0.md#many-series), [scale-out](figures-before-0.3.0.md#scale-out), [1,000 nodes](figures-before-0.3.0.md#1000-nodes) |
| Ingest with the control leader paused or killed | [Ingest](figures-before-0.3.0.md#ingest) |
| The sizes of real series beside ClickHouse's | [Disk](figures-before-0.3.0.md#disk) |
| An hour of ingest with expiry | [Upkeep](../upkeep.md#the-hour-again) |
| Backup and restore on separate machines | [Backup streams](../backup-streams.md) |
| A year at 100 Hz and changing members; import, export, idle nodes and TLS | 0.2.0's [scaling](scaling-0.2.0.md) and [tools](figures-0.2.0.md#tools) |
