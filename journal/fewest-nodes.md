# Cover a round with the fewest nodes
Status: current.

## The problem

A call costs about 0.5 ms of CPU, and no part of that is large. A round took one more node whenever that node was 0.5 ms idler, counting the round's own work. On 96 nodes the grid so made 44 to 54 calls where 32 nodes had everything.

## Options

| Design | What we found |
|---|---|
| Price a call 20 ms higher | A prototype took 4 to 12% less CPU on 96 nodes. Within six nodes it added up to 10 ms of waiting. Its greedy order also gave up once a node could take 16 tasks |
| **A greedy cover first, and 10 ms to leave it** | Below. Its own cost grows with the tasks, and no longer with tasks times calls |
| Sketch every series | The prototype lost 4 to 7% |
| **Sketch all groups or none** | Sketching some paid for their margins and saved no round. With none, the prototype gained 4% |

The gateway's failure domain comes before the cover. With three zones that leaves one copy of each task, so a round can take more nodes than a free cover would, but crosses no zone. That was not measured on real links.
The price of leaving the cover grows by a quarter of the cluster's usual queue. Otherwise the noise between long queues would spread each round just when cores are short.

## Results

48 nodes of one core on 12 cores, one sensor of 200 `sparse` turbines over 89 days, one dashboard at a time beside live writes. Three runs in turn, at `5d20eb7`.

| Calls (nodes) | 0.5.0 | After |
|---|---|---|
| `lttb` | 161 (41), 136 (32), 137 (33) | 122 (29), 122 (29), 122 (29) |
| On the grid | 19.0, 18.8, 19.0 | 16.6, 16.6, 16.6 |

The CPU of `lttb` varied too much to compare: 721, 567 and 346 ms before, and 640, 645 and 490 after, with the idle nodes and their copying of runs. The grid's fell from 32 to 17 ms, mostly by [kept lines](kept-lines.md). The two changes here were not measured apart.
A tenth fewer calls is about all that a cover can give while copies lie at random.

**With the busiest of six nodes paused**, the worst class on the grid had a p99 of 67, 140 and 40 ms, against 62, 64 and 58. That was 25 dashboards a second over two days of four `scada` turbines, on three shared cores.

**Overload.** `overload memory --nodes 2`, once on a shared host with steps of 4 s, found a capacity of 81 a second, against 57 for 0.5.0. In a flood of 700 a second for 12 s, 69 were answered with a p99 of 1.0 s, and the flood's other rules held.
But 33 dashboards failed at 49 a second in the first 8 s after its start. Four runs of three nodes beside the loading of other clusters found no capacity of 30 or more in both runs of this build, and in one of 0.5.0. We did not find out why.

## How it works in 0.7.0

### When a task leaves the fewest nodes

Most tasks can be done by any of three copies. A call costs about half a millisecond of CPU whatever it carries, so a round goes to the fewest nodes that have all its points. The gateway takes the node that can do most of the tasks, then the best for the rest, and so on.
It avoids nodes that [seem unhealthy](../docs/internals/failure-detection.md#where-to-send-work). It prefers copies in its own failure domain, and then nodes that it is connected to. The gateways that clients use should therefore be spread over the domains.

A task leaves those nodes only if that saves it 10 ms of waiting, behind other queries or behind its own, or 15 ms if it must leave the domain. In a busy cluster it must save more. So short work stays on few nodes, and long work spreads over all copies.

Hedges and moves add work, and may take a task away from the node that has its data cached. By the second principle, they are held back.

- Hedges are limited to a small share of all calls, and an overloaded class sends none.
- A node is avoided for a slow call only if the other nodes have no such queues.
- Where the history exceeds the caches, [each series is read on one of its holders](../docs/internals/cold-history.md#each-run-is-cached-once), in whichever domain.
