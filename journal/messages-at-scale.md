# What a dashboard costs on 1,000 small nodes
Status: current.

## The problem

On 1,000 nodes of one core, a dashboard of sparse series took 470 ms of CPU, and 200 unrelated series took 3.3 s at p99. A profile of 250 such nodes put **3%** of the CPU in sampling.
The rest was calls, and processes waking up.

## The least that a dashboard needs

200 unrelated series of 600 devices lie in about 125 of 256 groups, and on 1,000 nodes each group is on nodes of its own.

| Calls for 90 days | Least | Release 0.3.0 | Now |
|---|---|---|---|
| The cut | 1 | 1 | 1 |
| Which groups to ask | 0 | 1 | 0 on a busy gateway |
| Plans | 125 | 125 | 125 |
| Holders | 250, or about 165 where one serves several | OLDHOLDERS | about 580 |

No node stores a whole series, so each group has at least two holders to ask. We are at twice that floor, because a long series still takes three or four rounds: count, survey, walk, and walk again.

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
reads a second the leader asks gateways to read through a few relays, each of which has one read under way for all of its own.

VMRESULTS
