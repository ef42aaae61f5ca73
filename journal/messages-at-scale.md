# What a dashboard costs on 1,000 small nodes
Status: current, but sketches have replaced the fetching of short series. [quiet-nodes](quiet-nodes.md) has later figures.

## The problem

On 1,000 nodes of one core, a dashboard of sparse series took 470 ms of CPU, and 200 unrelated series took 3.3 s at p99. A profile of 250 such nodes put **3%** of the CPU in sampling.
The rest was calls, and processes waking up. The changes here cut the calls to two fifths and the waits to under half, and **still miss** the targets of 150 ms and 800 ms.

## The least that a dashboard needs

200 unrelated series of 600 devices lie in about 125 of 256 groups, and on 1,000 nodes each group is on nodes of its own.

| Calls for 90 days | Least | Release 0.3.0 | Now |
|---|---|---|---|
| The cut | 1 | 1 | 1 |
| Which groups to ask | 0 | 1 | 0 on a busy gateway |
| Plans | 125 | 125 | 125 |
| Holders | 250, or about 165 where one serves several | about 1,550 | about 580 |

No node stores a whole series, so each group has at least two holders to ask. We make over twice as many calls, because a long series still takes three or four rounds: count, survey, walk, and walk again.

## What was tried

250 nodes on one machine that other work shared, with 64 groups, 150 devices of the `uneven` fleet, 17 gateways, live writes and 10 dashboards a second. Boards were sent as panels of 10 series, and the wide ones had 50
unrelated series. One run of 32 s each, straight after a restart. Requests are counts. Cores vary by about a fifth with the machine's other load, and waits say nothing there.

| Build | Requests: all, 200 x 90 days in panels, wide of 90 days | Cores | Wake-ups a second |
|---|---|---|---|
| Before | 428, 1,685, 441 | 7.3 | 106,000 |
| Before, with one thread a node | 390, 1,454, 434 | 5.3 | 66,000 |
| Before, with small files in their replicas' memory, still warming up | 175, 615, 323 | 4.8 | 72,000 |
| **Shared holders, short series and shared beats** | 126, 342, 172; again 130, 353, 177 | 4.2; 3.7 | 54,000; 49,000 |
| Those, with a call priced at 2 ms and not 0.5 | 120, 355, 155 | 3.5 | 49,000 |
| Those, with fewer pulses, beside a test run | 143, 463, 178 | 4.5 | 53,000 |

We did not run shared holders and short series apart. The first shows in the nodes that a board of 200 x 90 days used, summed over its panels: 604 before and 135 after. The second shows in the calls to each node of a wide board, 3.1 and 2.5.

### Shared holders

A group's windows alternate between two sides of the cluster, and each drew its own three nodes. Now 32 small windows in a row draw once for each side, so 90 days meet 2 or 4 sets of holders, and 2.75 on average, in place of 13.

| Which windows share | Verdict |
|---|---|
| Four in a row on one set | Fewer pieces too, but a series of up to four slices would lie whole on one node |
| All windows of all clusters | An upgrade would move every file. A lost node's 90 days would go to two newcomers, which at full size takes four times as long |
| Closed ones, once they are found small | A small history would move straight after it was loaded |
| Those that the group's leader finds small | Every job and the balancer would need the sizes, and must agree on them |
| **Those before the group's first window of 8 MiB, as the topology records** | The control leader weighs all windows anyway. A large backfill moves what it wrote in its first seconds |

Only the last was built. Clusters of up to 16 nodes are left alone: at 4 nodes a side borrows a different node for each window, and sharing put a whole series on one, which the placement test caught.

### Short series

If a group's series have under 49,000 points in the range, their holders send them in one round. That is the way that a refresh already fetches its ends. The choice is by group, since one long series keeps the calls
to the group's holders going anyway. The limit is an estimate, of 30 ns a point against three calls to each of two nodes, and we did not sweep it. One chart takes at most 12 MiB so, as its gateway samples them on one core.

### Selectors and scouts

A board with a selector for each series sent all 200 to every group. Now each group gets those that its labels allow. A gateway that has asked a scout 32 times fetches the lists itself, and saves that round from then on. Neither was timed by itself.

### Wake-ups

An idle node woke 128 times a second and took 0.76% of a core, which on 1,000 nodes is over 100 ms for each of 70 dashboards. Ten loops had timers of their own, and each timer woke about five threads. They now wait for
multiples of their periods: 80 wake-ups and 0.54%. Reading the system's free memory was another 5% of the CPU under load, and is now done only as often as that memory could run out.

With any writes, each replica pulses its two peers every 75 ms. Two followers need that only in an election. 100 nodes with 26 groups, under writes alone:

| | Cores | Wake-ups a second |
|---|---|---|
| Before | 1.15 | 20,400 |
| Shared beats | 0.95 | 15,400 |
| And slow pulses between followers | 0.83 | 14,900 |

One thread a node saves more than any of these, since Go wakes a second thread whenever a goroutine becomes ready. We left it: a node's writes and pings would wait behind its queries, and behind each sync.

### Small files in their replicas' memory

A home replica could keep the small files of its group that are charted often. A series is then one piece, and a group takes two calls, or about 250 for the wide board where we now make 700. It is built, as
`experiments/scale/replica-copies.patch` against `f2a2fbe`, and was measured only while it warmed up. We left it out. It would widen the stated limit of the guarantee that no node stores a whole series, and it
helps only while a group's history fits in memory, which flatters this benchmark.

### Relays for the cut

Each gateway has one read of the cut under way, so with hundreds of them nothing is batched. We had thought of sending differences, but a reply of 256 groups is about a kilobyte, and the call costs far more than its bytes. So above 1,500
reads a second the leader asked gateways to read through a few relays, each with one read under way for all of its own. That is commit `7fe1e79`, and **we took it out again**. On 174 machines it never came into play,
as they were full first. On one busy machine, 100 nodes collapsed at 3,000 small charts a second with it and without, failing 33% and 56%, which shows nothing.

## On 1,000 nodes

64 virtual machines of 2 cores, with 15 or 16 nodes each (`--cores 1 --memory 256MiB`), mutual TLS, 256 groups and 64 gateways. Four generators loaded 1.2 billion points in bulk. Each build had a cluster of its own and one run.

```sh
bench --fleet uneven --history 90d --json-answers --uniform --panel-series 10 --rate 70 --warm-up 10s --duration 30s --fault external --fault-for 30s --recover-for 40s \
    --class 1hx20:5,1hx200:3,1dx60:12,1dx120:6,7dx100:8,30dx40:4,30dx120:4,90dx40:4,90dx200:4,30dx200u:10,90dx200u:10
```

In the second window one node was stopped for 0.6 s of every 1.2, and in the third another was killed. A board's wait is that of its slowest panel. CPU is that of the nodes' processes, with the idle ones and the live writes.

| Healthy, stuttering, killed | Release 0.3.0 | `8a3796e` | Target |
|---|---|---|---|
| Boards of panels: p99, ms | 6,187, 1,302, 1,400 | 506, 362, 332; **425** in all | 400 |
| 200 unrelated series: p50 | 4,156, 980, 984 | 431, 363, 346 | |
| Their p99 | 10,552, 2,679, 2,817 | 1,302, 1,171, 921; **1,188** in all | 800 |
| Failed, of about 7,000 | 145, 0, 1 | 0 | 0 |
| CPU for a dashboard, ms | 617, 570, 484 | 382, 348, 323; **345** in all | 150 |
| Requests for a dashboard | 620 to 700 | 260 to 275 | |

All 1,600 series that were checked were exact.

- **What flatters it.** These 90 days lay in one stretch of 32 windows, so each group had 2 sets of holders, and not the average 2.75. Other clusters ran beside both, and more heavily beside 0.3.0: hosts took up to 20 cores from it,
  and 4 from the other. Its first window says more about that than about the release.
- **What is left.** The gateways took 6.4 of the 24 cores. A wide board's 700 calls are all made by one node, on a machine that also runs 15 others and their tunnel, and its median of 370 ms follows from that. The next steps are to
  survey and walk in one round, and to have a second gateway make half of the calls.

### Loading

| Requests of 5,000 points, in no order | Release 0.3.0 | `8a3796e` |
|---|---|---|
| Each a stretch of one device (`--lines jumbled`), 15 days, 256 in flight | 10.5 million points/s, with 3 answers of 5xx | 8.4 million, with none |
| Each 30 s of all devices (`--lines shuffled`), 64 in flight | Not run | Under 0.45 million: it did not finish in 15 s |

So we did not reproduce the 1.3 million that began this, and cannot claim to have mended it. The newer build also makes side files, which were over half the size of these slices. A request of the second kind
makes an entry in each of 150 or more groups, of about 20 points, which [hubs](hubs.md) has since taken up. Sorting late points took 7% of the CPU of a jumbled load, and is now a merge of their ascending stretches.

## Many files

Tiny files in memory, with `--slice 1m` and one point for each series and window. Nodes had `--memory 4GiB`, and shared one busy machine. These runs are too short to have side files.

| | 200,000 files on 6 nodes | 1.4 million on 42 |
|---|---|---|
| Copies on a node | 100,000 | 98,000 to 102,000 |
| A node's anonymous memory, median and largest | 90 and 140 MB | 182 and 236 MB |
| Sealing 2,500 more windows, the first time and the last whole one | 5.0 and 5.7 s | 27 and 39 s, for 5.25 times the files |
| An hour of one series; of about 100 | 8; 37 ms | 7; 80 ms |
| All of one series, in 12,500 and 16,700 files | 0.5 s | 0.2 s |
| Cores at rest, all nodes | 0.1 | 1.6, of which the scrub is half |
| Killed and started again, until it has audited all and is ready | 3.0 s | 1.9 s |
| Its disk lost: until it is ready | About 75 s | |
| The node lost: from being declared dead until all has its copies | | About 60 s |

One thing grew faster than the job. The audit of any one group sorted all of a node's files, under the lock that reads take: 9% of a repair's CPU. Files are now listed by group. Each patrol still goes through a group's windows, for
0.3% of a core at 16,700 of them.

## How it works in 0.7.0

### When a client ignores the list of gateways

A list only saves work, so no read may depend on it.

| If | The client |
|---|---|
| It reaches its node at another address than `self`, as through a proxy or a tunnel | Ignores the list |
| A listed address cannot be reached, or leads to another cluster | Sends it no read and no token. Each new connection begins with a health check, which must give the cluster's ID, and every answer must have that ID too |
| It has a proxy for that address, or a transport whose connections it cannot see | Leaves that address out |
| A gateway is killed, paused or cut off during a read | Repeats the read on one of its own `URLs`, as the other gateways may be out of reach too |
| A gateway refuses its token | Keeps to its `URLs` from then on |
