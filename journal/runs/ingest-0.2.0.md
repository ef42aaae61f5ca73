# Release 0.2.0's ingest
Status: a record of runs on release 0.2.0. [performance.md](../../docs/performance.md) has today's figures.

These were its figures, and [performance.md](../../docs/performance.md) has the current ones.

```sh
go run ./compare/ingest --dir DIR --history 40m
```

Each trial fills an empty system with 36 million points of 12,000 series, by line protocol, 12,000 points a request and
8 requests in flight. It counts the CPU time of all server processes until they are idle again, so sealing and
compaction are included. Shardline syncs every write before it answers. VictoriaMetrics 1.79.5, as Debian packages it,
keeps one copy and does not sync.

The figures are from commit `2e4aa16`, on a virtual machine with 32 AMD EPYC cores and 125 GB. They are the median of 3 runs, with the
lowest and highest. Nothing else ran on it, but **its host seemed busy**, and that cost VictoriaMetrics more than Shardline. So the table also gives the ratios
from a quiet host at commit `ff731e3`, when VictoriaMetrics took 0.67 and 0.45 M points per CPU-second. Trust the lower.

## Against VictoriaMetrics

| System | Lines | M points per CPU-second | Acknowledgement p99, ms | Ratio | Ratio at `ff731e3` | Target |
|---|---|---|---|---|---|---|
| VictoriaMetrics | 60 fields | 0.30 (0.29-0.34) | 232 (215-362) | | | |
| VictoriaMetrics | 1 field | 0.24 (0.24-0.26) | 278 (234-433) | | | |
| Shardline, 1 node | 60 fields | 1.38 (1.38-1.43) | 29 (25-31) | 4.6 | **3.3** | 3.5 |
| Shardline, 1 node | 1 field | 0.81 (0.77-0.85) | 27 (24-28) | **3.4** | **2.6** | 3.5 |
| Shardline, 3 copies | 60 fields | 0.55 (0.51-0.56) | 27 (24-34) | 1.8 | **1.2** | 1.75 |
| Shardline, 3 copies | 1 field | 0.42 (0.40-0.47) | 31 (30-38) | 1.75 | **1.2** | 1.75 |

With 1 field a line, each of the 12,000 series is a device of its own. The target for p99 is 100 ms.

Much of the cost with 3 copies is for each part, and a request has a part for every home group that its devices touch.
A cluster created with `--groups 4`, in place of 16, took about 40% more points per CPU-second, but can spread its writes over
fewer nodes.

## Backfill

3 copies and 60 fields a line. The target is at most 3 times the cost of oldest-first.

| Order | M points per CPU-second | Cost against oldest-first | Acknowledgement p99, ms |
|---|---|---|---|
| oldest first | 0.55 (0.51-0.56) | 1 | 27 (24-34) |
| newest first | 0.49 (0.47-0.51) | 1.1 | 43 (39-43) |
| shuffled | 0.44 (0.42-0.44) | 1.3 | 33 (31-37) |
| threaded between sealed points | 0.44 (0.42-0.46) | 1.3 | 28 (27-29) |

These series share regular times, which lets a leader skip most of the duplicate check. With jittered times, every point
that lies between sealed ones is looked up in each file that spans it. That case is not measured, and may miss the target.

## Bulk

200 series of 21 days at 1 Hz, 363 million points, sent as Arrow. The target is 10 M points per CPU-second for each copy.

| Copies | M points per CPU-second | For each copy | M points a second |
|---|---|---|---|
| 1 | 6.9 (6.7-7.0) | **6.9** | 85 (79-86) |
| 3 | 4.6 (4.4-6.0) | 13.7 | 81 (80-81) |

Minutes later, in three runs in turn with release 0.1.0, one copy took **9.8** (9.6-10.2) against that release's 10.1 (9.8-11.2), and three took 4.5 (4.4-5.1) against 5.2 (4.8-6.6).

## Overload

Three nodes, each held to one core of a virtual machine of its own, with TLS and `--memory 2GiB`. A fourth machine sent requests of 12,000 one-field
devices, from 240,000 in all, and never repeated one. The machines' traffic goes through tunnels, and their processors may differ. Each ran once.

| | 0.1.0 | Commit `98103a1` |
|---|---|---|
| Requests stored a second, with 32 in flight | 72 | 88 |
| The same, in each 10 s of 400 offered a second | 8, 0, 0 | 67, 76, 92 |
| Wait for a 503: median; p99, in each 10 s | 1.1 to 1.2 s; 6.7 to 7.8 s | 0.02 to 0.04 s; **3.8**, 0.7 and **2.4 s** |
| Wait for a 204: median | 3.6 s | 1.4 to 1.7 s |
| Peak resident memory of a node | 1,864 MiB | 1,406 MiB |

At that load followers still took their leader for silent, 130 times in the 40 s. [write-overload.md](../write-overload.md) says how writes were let in.

## Memory under floods

Three nodes of two cores and `--memory 512MiB`, on the 32-core machine. Eight senders flooded them for 32 s, beside 2,400 live series and
5 dashboards a second. No live write or dashboard failed. The peak leaves out mapped files, and was sampled every 0.1 s. The commit is `348bde0`,
and `0759ad1` for scattered times.

| Flood | Peak of a node, MiB | Live writes' p99, ms | The flood's answers |
|---|---|---|---|
| New devices | 376 (0.1.0: 1,819) | 117 (0.1.0: 5,166) | 503 in 44 ms at the median, once the index is full |
| New devices with labels of 2 KB | 458 | 175 | 503 in 0.1 s |
| New field names | 377 | 67 | 503 in 40 ms |
| 200 series at times scattered over 290 years | 163 (0.1.0: 438) | 631 (0.1.0: 802) | 503 in 0.05 to 0.24 s at the median, and **3.3 s** at p99 |
| 60,000 series at times scattered over 4 years | 317 | 244 | 204, ever more slowly: 1.1 s at the end |
| A shuffled backfill of 12,000 series, 2.3 million points/s | 286 | 132 | 204 |

Sixteen Arrow streams at once (`bench --load-only --workers 16`, commit `d1720da`, three such nodes on one 4-core machine, no other load) peaked at 426 MiB
with 363 million points of the walk, and at 453 MiB with 121 million of random bits.

## The gateway alone

Nanoseconds a point on one core, at commit `f652c5b` on a busy machine of the same kind. Each is the least of 15 short runs with `GOMAXPROCS=1 GOGC=800`.
In a running node, with cold caches, the case of 12,000 devices takes two to three times as long.

| `go test ./internal/api/lineproto -bench Request`: text to parts | ns |
|---|---|
| 200 devices, 60 fields a line | 59 |
| 200 devices, 1 field a line | 93 |
| 12,000 devices, 1 field a line | 177 |

| `go test ./internal/api -bench EncodeDashboard`: 300,000 chart points of two decimals | ns |
|---|---|
| JSON | 8 |
| Arrow | 1.2 |
