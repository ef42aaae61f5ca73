# The runs behind the figures of 0.7.0
Status: a record of runs. [performance.md](../../docs/performance.md) sums them up.

Release 0.6.1 is `113565f4`. All ran on virtual machines of 32 AMD EPYC cores and 128 GiB that ran nothing else, with several benchmarks side by side on cores of their own. They shared the disk and the memory's bandwidth.
Cells list the runs in their order. Old and new took turns, the old first, unless a section says otherwise. [The peak](../where-the-time-goes.md) and [cells](../cells.md) ran on separate machines.

The first five sections are of the release candidate `e02c1bdd`, by `experiments/figures.sh` as of `2cfba1d9`, which has each command.

## One dashboard

Both clusters ran at once on eight cores, and answered the same requests in short turns. The history of 91 days ended a year before the run. Cells are the medians of three rounds, and all checked series were exact.
The load of the `mix` passed its limit of 420 s, and the first measurement finished it.

| Classic | 0.6.1, CPU ms | Now | Percent (range) | Rounds | KB moved |
|---|---|---|---|---|---|
| `mix`, cached: an hour | 28.5 | 26.7 | 93 (91 to 98) | 2.0 | 339 |
| A day | 78.6 | 71.0 | 90 (86 to 90) | 2.1 | 532 |
| 7 days | 274 | 218 | **80** (74 to 82) | 2.5 | 724 |
| 30 days | 420 | 233 | **56** (55 to 56) | 5.1 | 801 |
| 90 days | 590 | 312 | **53** (51 to 53) | 5.0 | 881 |
| `scada`: a day | 85.3 | 86.2 | 101 (97 to 103) | 2.1 | 872 |
| 7 days | 184 | 171 | 91 (90 to 96) | 2.7 | 1,051 |
| 30 days | 265 | 206 | 77 (76 to 79) | 5.1 | 1,163 |
| 90 days | 385 | 262 | **68** (65 to 70) | 6.9 | 1,386 |
| `tenminute`, 20 years | Not run | **600** | | **6.1** | 2,813 |

`scada` was not wholly warm: a day still read 8 MB in both builds. Nor were the 20 years, which read 2.5 MB.

| 240 series of the `mix`, `--cache 16MiB` | 0.6.1: CPU ms; reads; MB | Now | Percent of the CPU |
|---|---|---|---|
| 7 days | 471; 2,456; 189 | 364; 1,303; 118 | **77** (76 to 78) |
| 30 days | 1,363; 11,260; 729 | 604; 3,565; 239 | 43 (40 to 45) |
| 90 days | 3,142; 30,426; 1,787 | 958; 6,168; 425 | 32 (29 to 32) |

| The `mix`, cached | 0.6.1, CPU ms | Now | Percent (range) |
|---|---|---|---|
| The grid: a day | 16.9 | 18.4 | **111** (105 to 117) |
| 7 days | 19.3 | 20.3 | **106** (104 to 107) |
| 90 days | 108 | 65 | 60 (59 to 63) |
| Means and maxima: a day | 241 | 213 | 87 (85 to 89) |
| 30 days | 179 | 189 | 104 (96 to 105) |
| Last values | 12.1 | 14.6 | **121** (100 to 122) |

Those rounds had only 24 dashboards. So two rows ran six more times, with 50 hours of history and rounds of 150. **A day on the grid took 111, 115, 111, 108, 114 and 112%**, or 1.3 ms more than 14. Last values took 106, 105, 102, 101, 106 and 105%.
The grid's excess repeats, but we found no cause. Profiles of both builds on a busy Intel host differed by 2% in all. The largest items were `vector.Pack` and the walk of the levels, at 1 to 2% each. [One device](reads-0.7.0.md#short-ones-warm) had 103% on an earlier build and another processor.

**Live ranges** are by `waysin -live 168h -fleet mix -devices 4 -each 4 -groups 1 -every 450s -seal-every 15m -chart-every 97`. Three clusters of each release ran at once on nine cores. The points were read back, but those charts were not checked.

| CPU ms, with JSON | Classic, 0.6.1 | Now | Grid, 0.6.1 | Now |
|---|---|---|---|---|
| An hour | 47; 49; 45 | 37; 38; 37 | 45; 43; 42 | 37; 35; 37 |
| A day | 96; 99; 97 | 96; 94; 97 | 81; 91; 94 | **101; 114; 113** |
| The window so far | 187; 194; 193 | 191; 180; 173 | 69; 119; 90 | **98; 104; 110** |

The live grid probably pays for [short runs that have no levels](../life-of-levels.md#the-levels-of-a-live-window), which halve the bytes between zones for seals. We did not turn that off to see.

## Writes

Live runs lasted 20 s after 12 of warm-up, and count a last seal. Six clusters shared the disk. Points were read back.

| | 0.6.1: ns a point | Now | 0.6.1: p50, ms | Now |
|---|---|---|---|---|
| 100 posts a second | 25,572; 26,804; 23,541 | **67,165; 68,736; 65,235** | 63; 63; 61 | 4.3; 4.3; 4.2 |
| 10,000 on five cores | 2,138; 2,119; 1,913 | **3,339; 3,208; 3,260** | 87; 85; 83 | 19; 17; 19 |
| Collectors of 100 `lines` | 848; 856; 802 | 833; 768; 781 | 83; 83; 77 | 78; 78; 82 |
| Remote write | 1,470; 1,396; 1,338 | 1,306; 1,263; 1,318 | 150; 182; 113 | 127; 112; 117 |
| Arrow | 1,754; 1,718; 1,781 | 1,714; 1,805; 1,751 | 218; 126; 109 | 128; 109; 106 |
| 150,000 `thin` devices | 2,958; 2,892; 2,561 | 3,012; 2,726; 2,737 | 78; 78; 75 | 79; 76; 76 |
| A backfill of `scada` | 876; 824; 768 | 814; **985; 880** | | |

Small posts pay for [the short tick](../pacing.md). With 10,000 of them the largest node also had 1,078 to 1,123 MiB, against 899 to 939, and with Arrow 1,696 to 1,704, against 1,576 to 1,673. Neither was traced.
The backfill pays for [coded rows](../coded-rows.md), and wrote 753 MB against 937. With the collectors' 1.5 million series the largest node had 1,207 to 1,233 MiB, against 1,495 to 1,564. That is 2.5 KiB a series over three nodes.

| Posts a second on two cores | 0.6.1: ns a point | Now | 0.6.1: p50, ms | Now | 0.6.1: thousands of failed tries | Now |
|---|---|---|---|---|---|---|
| 7,000 | 2,503; 1,697; 1,743 | **2,336; 2,474; 2,527** | 108; 92; 90 | 38; 41; 39 | 34; 0; 2 | 0; 2; 0 |
| 9,000 | 2,982; 2,039; 2,076 | **2,216; 2,474; 2,280** | 406; 114; 116 | 59; 71; 74 | 63; 39; 42 | 32; 42; 23 |
| 12,000 | 8,500; 3,537; 4,384 | 2,744; 2,465; 3,636 | 10,484; 2,613; 5,635 | 3,943; 1,920; 5,856 | 201; 131; 191 | 140; 91; 180 |
| 16,000 | 11,146; 41,080; 10,103 | 14,881; 8,040; 9,044 | 9,730; 15,246; 8,466 | 13,087; 10,452; 11,716 | 242; 268; 265 | 263; 255; 268 |

The last row came first, and overloaded both. At 9,000 the p99 is 5 s in both, so the cores are full, and a CPU-second takes 0.9 of the posts that it did. The aim was twice as many.

| One core | VictoriaMetrics 1.79.5: ns a point | One node | VictoriaMetrics: p50, ms | One node |
|---|---|---|---|---|
| 3,000 posts a second | 3,504; 3,218; 2,892 | 1,884; 1,999; 2,016 | 2.6; 1.5; 1.2 | 12; 7.3; 7.2 |
| Collectors | 1,916; 1,812; 1,620 | 528; 489; 500 | 8.8; 7.5; 6.2 | **69; 64; 66** |
| Remote write | 2,126; 1,977; 1,898 | 960; 878; 821 | 8.1; 5.9; 5.0 | **81; 82; 80** |

Batches [wait for the long tick](../tick-for-batches.md).

**The live week** of `lines` ran three times for each release, all at once, on two cores each. A point took 2,124, 2,137 and 2,129 ns, wrote 58.1, 57.6 and 57.6 bytes, and sent 23.7 between zones.
**All three runs of 0.6.1 passed our limit of 870 s, and gave nothing.** So the only ratio is [that of `b901de2e`](../building-slices.md#the-week), on another host: 1,595 ns against 2,334.

## SQL

Both releases had the same fleet, and answered in turn on four cores. Their totals had the same checksum. Their exports had the same 40,320,000 rows, by a sum of hashes modulo 9,999.

| ms | 0.6.1 | Now |
|---|---|---|
| The fleet's totals over HTTP, after a restart | 4,582; 3,454; 3,506 | 831; 464; 285 |
| Its power to Parquet | 19,731; 18,032; 17,981 | 5,587; 5,433; 5,428 |

`compare.sh` then ran on the new one alone. It checks no answer.

| ms | HTTP or the command | SQL | DuckDB 1.5 |
|---|---|---|---|
| Totals | 247; 206; 202 | 357; 228; 299 | 389; 428; 409 |
| The 20 hottest of 40,000 | 239; 282; 232 | **491; 442; 452** | 298; 329; 295 |
| Of 20 at 1 Hz | 11; 13; 12 | 42; 42; 42 | 117; 149; 128 |
| Episodes of the last hour | **2,799; 2,850; 2,670** | | |
| The export | 4,400; 4,245; 4,729 | | |
| Starting the client | | 37; 51; 36 | 36; 50; 37 |

Without psql's start, SQL adds about 175 ms to the ranking and 55 to the totals. It may add 10 ms and a tenth.

## Rules

The three rows ran side by side, three times each. The minute with rules begins 30 s after they are applied.

| | Cores without | With | MiB without | With | Slowest alert, s | Statistics' lag, s |
|---|---|---|---|---|---|---|
| 40,000 devices on 20 cores | 4.8; 5.1; 5.0 | **12.4; 13.2; 11.6** | 9,735; 10,691; 8,763 | 29,726; 28,961; 27,960 | 5.5; 4.5; 4.2 | 47; 55; 47 |
| 10,000 on five | 0.66; 0.74; 0.69 | 2.13; 2.08; 1.73 | 1,493; 1,416; 1,427 | 4,793; 4,824; 4,668 | 3.9; 3.9; 3.7 | 50; **77**; 47 |
| VictoriaMetrics and vmalert, 10,000 on seven | 1.34; 1.56; 1.51 | 4.23; 4.81; 4.50 | 661; 624; 562 | 3,210; 3,428; 3,357 | 14; 11; 14 | |

**The p99 of 70 dashboards a second rose from 11, 14 and 14 ms to 3,814, 3,977 and 2,985**, in the worse half minute. None failed. That is probably [the first pass](../rules.md), which here makes 7.2 million series. A later minute was not measured at this size.

The benchmark counted no series of statistics in all six runs of Shardline. Its one query was over a request's budget, and it ignored the refusal. It now asks field by field, and one more run of 10,000 devices on a busy host found all 1,800,000. The full size was not counted.

## A thousand nodes

`overload thousand --own-cores 4 --flood 20s --factors 10 --capacity 150 --step 8s`, with the files in memory. **Each ran once**, the new first.

| | 0.6.1 | Now |
|---|---|---|
| At 105 dashboards a second: p99, ms; cores | 48; 17.6 | 41; 17.5 |
| Usual after the pause: large, small, writes, s | 2, 1, 1 | **2, 2, 3** |
| The flood of 1,500 a second: answered a second; their p99, s | 320; 4.0 | 306; 3.9 |
| Its large charts that timed out or failed | 8 | 2 |
| Its small charts that failed; writes | 48; 0 | **97**; 0 |
| Usual after it, s | 1, 0, 0 | 1, 1, 0 |

Both miss the same three promises of the flood. One run cannot tell the differences from noise.

## ClickHouse

`compare/clickhouse --fleet mix --history 90d --duration 1500ms --rounds 1 --memory 6` on eight cores, at `357f716c`, three times. The machine waited 51, 415 and 208 CPU-seconds for its host in those runs of 200 s. All 114 checked series were exact.
ClickHouse is 26.7.2.1, and its rows are of its cheapest plan. 0.6.1 did not run here.

| CPU ms | ClickHouse | Compact | JSON | Wall ms: ClickHouse | Compact |
|---|---|---|---|---|---|
| An hour | 153; 206; 151 | 23; 45; 28 | 41; 45; 57 | 34; 70; 32 | 10; 29; 13 |
| A day | 871; 1,077; 1,073 | 74; 72; 73 | 92; 97; 78 | 127; 182; 192 | 23; 25; 24 |
| 7 days | 6,409; 6,311; 4,626 | 220; 222; 192 | 226; 256; 213 | 909; 898; 647 | 40; 42; 33 |
| 30 days | 23,076; 29,648; 19,118 | 219; 299; 221 | 224; 304; 243 | 3,304; 4,447; 2,522 | 49; 70; 47 |
| 90 days | 58,857; 77,413; 62,376 | 322; 360; 307 | 355; 333; 295 | 7,618; 10,465; 8,067 | 66; 81; 64 |

The wall times are of ClickHouse's quickest plan.

| `--grid`, CPU ms | A day | 30 days |
|---|---|---|
| ClickHouse, LTTB of raw points | 652; 874; 813 | 17,541; 30,179; 21,366 |
| Its rollup of two extremes | 71; 96; 91 | 79; 127; 68 |
| `lttb-time` | 18; 28; 25 | 33; 46; 34 |
| Its rollup of four | 124; 197; 211 | 135; 240; 171 |
| `m4` | 21; 37; 34 | 36; 58; 41 |

Three copies of those 1.8 billion points loaded in 1,209 CPU-seconds. ClickHouse loaded one in 298, and merged it in 269 more. A copy takes 2.842 bytes a point with its logs, and ClickHouse's 2.921.

**A wide table is less than half our size.** A week of one device of `lines` takes these bytes a point, by `--wide` and by `atrest`.

| ClickHouse: ALP | Delta | Gorilla | 0.6.1: times and values | With tiers | Now | With tiers |
|---|---|---|---|---|---|---|
| 1.28 | 1.77 | 4.52 | 4.54 | 5.79 | 1.64 | **2.91** |

The table has no summaries. Ours keep [a point in six with its jitter](../building-slices.md#bytes-that-stay).

## Offloaded history

`offload --boards 3 --check 4`, with three nodes, MinIO and the proxy on the same cores. Four lines of each dashboard were held to the reference. Cells are the slowest of three dashboards, in ms.

| `scada`, `--days 35`, eight cores | 0.6.1 | `357f716c` | Requests, 0.6.1 | Now |
|---|---|---|---|---|
| An hour, `m4` on the grid | 414; 572; 548 | 394; 640; 703 | 399 to 457 | 381 to 443 |
| An hour, `m4` | 391; 401; 495 | 564; 378; 420 | 394 to 487 | 357 to 384 |
| A day, `m4` on the grid | 399; 531; 483 | 444; 476; 527 | 411 to 439 | 383 to 409 |
| A day, `m4` | 650; 584; 547 | 488; 539; 588 | 418 to 450 | 401 to 438 |
| 7 days on the grid, `lttb-time` | 116; 120; 190 | 202; 109; 164 | 16 | 9 |
| `m4` | 199; 164; 202 | 171; 149; 164 | 16 | 9 |
| 30 days on the grid, `lttb-time` | 39; 47; 55 | 47; 103; 41 | 0 | 0 |
| `m4` | 206; 208; 169 | 138; 198; 171 | 40 | 18 |
| 7 days, `lttb` | 955; 990; 1,064 | 650; 757; 748 | 1,596 to 1,667 | 918 to 974 |
| 30 days, `lttb` | 1,960; 1,955; 2,063 | 1,965; **2,828; 2,782** | 2,371 to 2,433 | 1,997 to 2,243 |
| Its medians | 1,774; 1,924; 1,952 | 1,899; 1,765; 1,663 | | |

The machine waited 0, 55 and 145 CPU-seconds for its host in the old runs, and 51, 415 and 208 in the new. The two slow dashboards of 30 days came in the worst two, and the medians are no worse, so we suspect the host. That was not traced.
A classic week moves 127 MB against 106, in fewer requests.

**The nodes kept 575 of 5,023 MB, and 0.6.1 252 of 4,693.** The excess is the same before and after, so it is not history. It is probably the log's spare segments. With 20 series, whose logs stay under 1 MB, they kept 5.4% and 5.7%.

| `uneven`, `--days 3661 --early` | `357f716c`, six cores | `baba9e7e`, twelve cores and a quiet host | Requests |
|---|---|---|---|
| 7 days, `m4` on the grid | 227; **347; 378** | 231; 240; **324** | 69 |
| 30 days | **450; 426; 472** | **336; 411; 340** | 165 to 172 |
| 90 days | **429; 571; 518** | **356; 388; 339** | 268 to 273 |
| Ten years | 235; 146; **461** | 66; 67; 72 | 0 |
| A year, `lttb-time` on the grid | 29; 26; 61 | 20; 20; 21 | 0 |
| A year, `lttb` | 1,265; 1,274; 1,171 | 895; 862; 861 | 671 to 747 |

**0.6.1 gave nothing here.** Its load had not come to rest after 350 s, nor after 690, where the new build's took 285 to 310. [Release 0.6.0](figures-0.6.0.md#offloaded-history) had 156, 286, 439, 176, 85 and 648 ms on another machine, with 28, 120 and 240 requests for the first three rows.
So a week or a month of sparse series on the grid probably got slower, by more requests.

**A year of 200 `scada` series failed twice.** With `--days 371 --early`, the benchmark was still waiting for the nodes to come to rest after 660 s at `357f716c`, and after 690 s at `baba9e7e`.
In the second try all 13.6 GB were in the store by 450 s. The nodes' disks then held 4.7 GB, and 7.6 GB 90 s later. We did not find what they were writing. The 8,700 requests are still scaled up from 15 series, which took 649, against 1,551 in 0.6.1.

## Restarts

| `rolling --posts 10000 --boards 70 --between 3s`, all cores: slowest ms | 0.6.1 | `baba9e7e` |
|---|---|---|
| A post before the first stop | 112; 110; 112 | 44; 46; 47 |
| While a node stops | 106; 194; 110 | 65; 65; 70 |
| While one starts | 109; 179; 115 | 105; **153**; 110 |
| A dashboard before the first stop | 24; 25; 21 | 18; 17; 23 |
| While a node stops | 16; 66; 16 | 14; 18; 20 |
| While one starts | 40; 62; 59 | 42; 88; 43 |

No request failed. **A first try on six cores overloaded both builds.** The generator ran out of descriptors in all three runs of 0.6.1, and in one of `357f716c`. In the other two, waits passed a minute before the first stop, and about 200,000 posts failed.

| Seconds, on six cores | 0.6.1 | `357f716c` |
|---|---|---|
| `powercut --trials 3` | 2.11, 1.71, 2.08; 2.03, 2.03, 2.06; 1.84, 2.12, 2.07 | 1.77, 1.75, 1.76; 1.87, 2.17, 1.94; 1.82, 1.94, 1.75 |
| `--fill 20` | 2.80; 3.09; 3.61 | 2.04; 2.75; 2.28 |
| Ready with 100,800 slices that 0.6.1 wrote | 1.14; 1.24; 1.41 | **1.44; 1.81; 1.40** |

The last row is 1.16 times as long by its medians. The host withheld more in each new run, and we did not trace it.
Three tries of `repair -history 12h` gave nothing with either build, since our limits of up to 450 s ended them before their first trial.

## A long history

`history --rest 90s --restarts 3 --boards 100` on two cores, with 9,000 series in 16 groups.

| | 0.6.1, 90 days | `357f716c` | 0.6.1, 20 years | `357f716c` |
|---|---|---|---|---|
| Heap, MiB | 33.4 | 35.1 | 44; 44; 44 | **82; 92; 92** |
| After a restart | 7.3 | **8.7** | 18; 18; 18 | **36; 45; 46** |
| Restart, ms | 457; 573; 455 | 467; 600; 471 | 742; 961; 755 | **1,144; 1,192; 964** |
| CPU ms of a board of 90 days | 16; 24; 17 | **23; 27; 19** | 15; 30; 22 | 16; 19; 16 |
| On the grid | 13; 28; 15 | 14; 20; 13 | 12; 26; 21 | 19; 14; 13 |
| Of all the history | 6; 8; 7 | 4; 7; 4 | 115; 264; 189 | 18; 15; 13 |

The heap and the restart of 20 years are worse only for a while, probably until the weeks have been merged into spans and their files removed. After a rest of nine minutes, in one run on a busy host, the heap was 50 MiB, 10 after a restart, and the restart took 749 ms.
The boards' CPU differs by up to two times between runs of one build, so the board of 90 days shows nothing certain.

## Not measured again

| Figure | Its last run |
|---|---|
| Filling an emptied node: 157 to 275 MiB/s, about 15% of the disk's speed, against a target of half | [0.6.0](figures-0.6.0.md#restarts) |
| A backfill of `mixed`: 43 bytes to disk for a point, against a target of 15 | [An earlier build](writes-0.7.0.md#the-disk-during-a-replay) |
| Each kind of signal, and the real series | [An earlier build](../cost-of-a-bucket.md) |
| Aggregates of 21 days beside ClickHouse and VictoriaMetrics: 430 ms against 7,900 and 4,500 | [0.6.0](figures-0.6.0.md#clickhouse) |
| A standby's lag: up to 334 s against a target of 900, at a quarter of the peak's writes | [0.6.0](../standby.md) |
| The disk that very sparse series keep when offloaded: over 20% | [0.6.0](../almanacs.md) |
| 23 billion points on 16 machines, and the reads of one series | [0.4.0](figures-0.4.0.md#history-larger-than-memory) |
| Floods of ten times the capacity | [0.4.0](figures-0.4.0.md#overload) |
| Growing from 3 nodes to 100 | [0.4.0](growth-0.4.0.md) |
| 40,000 live boards | [0.3.0](figures-0.3.0.md#refreshes) |
| Deletes, backups, imports, and a year at 100 Hz | [Before that](figures-0.4.0.md#measured-on-earlier-releases) |
