# The ways in, beside 0.6.1

`waysin -tls` ran on a quiet machine of 32 AMD cores, three times in turn, with points read back. Several clusters ran at once, each on cores of its own. Live runs have `-steady -even`, last 20 to 24 s, and count a last seal.

## Three nodes

The first three rows are of `b901de2e`, the next two of `782f622e` and the rest of `453b6c97`.

| | 0.6.1: ns a point | Now | 0.6.1: p50, ms | Now |
|---|---|---|---|---|
| Collectors of 100 `lines`, 1.9 million points a second | 801; 684; 708 | **813; 785; 831** | 89 to 128 | 50 to 62 |
| Remote write of `mixed`, 1 million | 1,623; 1,162; 1,299 | **1,494; 1,309; 1,461** | 105 to 147 | 49 to 68 |
| Arrow of `mixed`, 1 million | 1,909; 1,520; 1,518 | 1,537; 1,512; **1,742** | 81 to 3,146 | 87 to 92 |
| 450,000 `thin` devices on two cores* | 2,406; 2,127; 1,671 | 2,289; **2,422; 2,321** | 103 to 145 | 67 to 93 |
| 20,000 posts a second on two cores* | 14,127; 6,245; 1,948 | 1,989; 3,059; 1,861 | 154 to 14,861 | 123 to 1,133 |
| 10,000 posts a second on five cores | 1,410; 1,436; 1,386 | **2,981; 2,992; 2,872** | 84 to 85 | 17 to 18 |
| A backfill of `scada` | 748; 675; 670 | **788; 819; 823** | | |

\* The host withheld much time in the first two pairs. In the third, 0.6.1 failed 37,386 tries of the posts, and this build none.

100 posts a second wait 3.8 to 3.9 ms. 150,000 `thin` devices take 2.6 times the CPU of 0.6.1, and wait 20 ms against 73.
A node that has idle cores spends them on a [short tick](../pacing.md), so only the posts on two cores compare the code. They gain 5%, where the aim was to halve them.

**What stands in the way.** This is a post of 300 `mixed` points on a tick of 48 ms, at 860 ns a point.

| Sockets and TLS of clients | Parsing and splitting | Raft, calls and the log | The scheduler, stacks and collector | Checking and applying | Seals |
|---|---|---|---|---|---|
| 21% | 19% | 22% | 14% | 11% | 9% |

No function has over 7%. A program without Raft, TLS or seals took under a third of 0.6.1's time, and with TLS and seals it would take about half. So the aim is that floor.

The backfill's excess is [coded rows](../coded-rows.md) with times of their own. Coding them adds 5%, and counting and reading them for the seal 6%. They save a quarter of its bytes to disk: 19 for a point, against 25.

## Memory

1.5 million series of `lines` took 1,304 to 1,395 MiB on the largest of three nodes, against 1,467 to 1,677. That is 2.8 KiB a series, and the aim was 1.5. Nothing was done about it.
The index prices a series at 360 bytes and may fill three eighths of a node, which alone makes 3 KiB. Taking the head out of each record would save 48 of those bytes, and a node that short of memory would seal every few dozen points.
Ten million series take 1.6 GiB on each of 18 nodes.

## One node and VictoriaMetrics

That is Debian's release 1.79.5, which is old. It keeps one copy, and does not sync before it answers. Each had one core, and 4,000 devices.

| | VictoriaMetrics: ns a point | One node | VictoriaMetrics: p50, ms | One node |
|---|---|---|---|---|
| Posts of `lines` | 3,073 to 3,478 | 1,441 to 1,557 | 53 to 1,429, at its limit | 13 to 14 |
| Collectors of 100 | 1,846 to 1,971 | 669 to 724 | 8 to 9 | 10 |
| Remote write of `mixed` | 1,885 to 2,119 | 1,484 to 1,574 | 4 to 5 | **11 to 12** |

## The disk during a replay

`-backfill 168h -fleet thin -devices 100 -linger 105s` ran once, on a busy host. The disks held up to 1,068 MB, and 628 at the end. That is 1.7 times, but both have 201 MB of spare log segments, and without those it is 2.0.
Over the 427 MB of data alone it is 2.5, [as before](../merges-by-the-clock.md#the-disk-during-a-replay). A week of one `mixed` device wrote 43 bytes a point, though its series were too long for `waysin` to read back. [The aim of 15](../building-slices.md#bytes-that-stay) is under the floor.
