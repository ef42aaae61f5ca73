# What kept 1,000 nodes down after an outage
Status: current. The control group now holds. Waits were usual within 10 s of an outage or a flood in [single runs](#the-host-and-its-one-disk) at 105 to 120 dashboards a second, but **that is not shown nearer the capacity**.

## The problem

[1,000 nodes could stay down](never-collapse.md#not-solved) after a pause, and nobody knew why the control group stayed slow. So we counted calls: in the simulation, and on real nodes by `shardline_peer_received_total` and `overload --trace`.
[large-clusters.md](../docs/internals/large-clusters.md) has the rules that came of it.

## What the simulation showed

Idle, the control leader of 96 nodes took 96 heartbeats a second and made about 70 calls. That of 1,000 took 500 and made 330.

| Cause, on 1,000 nodes | Before | Change | After |
|---|---|---|---|
| Each late call to the control leader had all voters probed, pinged and asked to relay, from every node | 3 to 6 s after a pause: 9,500 such checks a second | Background calls go with the crowd, and others ask one voter | About 1,100, with messages twice as dear and more load |
| Each change of the topology had every node sort all nodes for each group | 65 s of CPU in all | The draw is kept, and not sorted | 5 s once, and none unless members change |
| A copy of a group's state placed 64 windows for all groups | 105 s of CPU | It stops at the first that suits | 2 s |
| Each gateway that became busy fetched all groups' labels | 11,500 calls a second after a pause | It copies them from a scout | One to three calls a gateway |
| Every reply had the whole cut | 10,255 bytes | Differences | 21 if idle, 61 for ten groups, 4,128 for all |
| A change of one node sent the whole topology to each | 19 KB more | A patch | 64 bytes more |
| Late calls each had their node pinged | 11,000 a second | 32 at a time | 5,000 to 8,600 |

Three more were found by reading, and not measured alone. A leader that was slow took all nodes for absent, and sent each the topology twice a second. A node that had been away audited every group that had a job, and after an outage most seal.
And a node that waited over 2 s to learn what it had missed took that wait for a new absence.

`TestALargeClusterRecoversFromAnOutageOfAllItsNodes` has 96 nodes. With 1,000, and messages so dear that the leader is three quarters busy before the pause, 49 of 591 requests still failed 9 to 12 s after it.

## On 1,000 processes

One host, `overload thousand --own-cores 4 --flood 20s --factors 10 --guess 150 --step 5s --trace`, with mutual TLS and 1,024 groups. Each column is **one run**. The second was given the first's capacity, and so began cold.

| | Before | Differences, the crowd and the draw | Nearly all | Target |
|---|---|---|---|---|
| Capacity, dashboards a second | 214 | | 152 | |
| At 0.7 of that: cores of 28; p99 | 25.6; 1.7 s | 24.5; 1.6 s | 20.1; 0.1 s | |
| Usual after a pause of 20 s | **19 s** | **over 20 s** | **over 20 s** | 10 s |
| Requests that failed 10 to 20 s after it | 241 | 1,102 | 73 | 0 |
| Usual after a tenfold flood: large, small, writes | **17, 17, 14 s** | 6, 4, 2 s | 7, 4, **over 20 s** | 10 s |
| In the flood, refusals that timed out or failed | 0 | 10 | **4,493** | 0 |
| Pings a second at the control leader, after the pause | 781 | 1,035 | under 164 | |

On 16 cores, at 56 dashboards a second, neither of the first two was well after 20 s.

The late refusals came before these changes, at about the time of [refusing by debt](debt.md). On 120 nodes and three cores there were none at `9e22374b`, 355 at `ce613830`, and 191 with all of this.
We do not know why the capacity was lower. Its search begins on cold gateways, and in that run the first step collapsed.

In the third run the control group had two hand-overs and no silent leader, and the host was full all the same. Each node got 70 pulses and other small messages a second in place of 21, and at first 7 new connections.
So a slow disk or a burst now rouses a node less, gateways probe less, and they keep their connections four times as long. **A fourth run, of `81d057cb`, showed no gain from that**, though its host was more crowded.
Its capacity was 152 again, and each node still got 63 to 73 pulses and 6 connections. The pause was not over after 20 s, with 135 failures. Waits were usual 5, 3 and 0 s after the flood, but judged by a calm whose p99 was still 3 s; from 10 s on it was 96 ms. 3,999 refusals were late.
So we do not know what rouses the nodes, or who connects.

## The host and its one disk

The rig now warms the cluster up. These are one run each of `2dad05d1`, by `overload thousand --own-cores 4 --flood 20s --factors 10 --capacity 150 --step 8s --trace`. The capacity was given, and is probably too low, so the pause came at 105 dashboards a second and the flood was 1,500.

| The nodes' files | CPU-seconds that the virtual machine waited for its host | At 200 a second | Usual after: large, small, writes |
|---|---|---|---|
| On one disk | 775, in 174 s | 100 answered | The pause: 9, 9, 5 s, by a calm whose p99 was 1.4 s and in which writes failed |
| On one disk | 2 | | The flood: 1, 0, 0 s |
| In memory | 1 | All; p99 59 ms on 20 of 28 cores | The pause: 2, 1, 2 s |

- **The one disk is dear.** At 105 a second the nodes took 19.1 cores on it and 14.6 without, for a p99 of 123 ms and 37.
- **The flood itself misses.** 226 dashboards a second were answered, with a p99 of 3.7 s, while 169 small charts and 135 writes failed.
- **The fall of the capacity to 152 did not show again,** as those 200 and 226 are above it. Its likely causes are the cold start and the host, but the two builds were never measured alike.
- **Without their cores these nodes serve almost nothing.** In five more runs the machine waited for 36 to 49% of its time. Two were of `34155f75`, which had reached 214, and three of `d608de62` or variants. None answered over 20 a second, and one did not start.

**Less rousing does gain.** On 100 nodes and three cores, at 15 dashboards a second, `81d057cb` and its reverse, `experiments/lost/rousing-as-in-small-clusters.patch`, ran in turn. The reverse's third run may have met a compiler on its cores.

| 10 to 20 s after the pause | With it | Without |
|---|---|---|
| Small messages a second at a node | 34, 34, 37 | 42, 42, 72 |
| Cores | 2.3, 2.2, 2.3 | 2.4, 2.4, 2.7 |
| All waits were usual after | 15, 4, 5 s | 14, 10, over 20 s |

**A stall looked like the end of a burst.** Every group with 16,384 unsealed points sealed them after 2 s without a write, so all did as the backlog came. The rig's heads are that large after about two minutes, so this can have hit the long runs that searched for a capacity, and not the short ones above.
A pause no longer counts as quiet, and large clusters wait longer. `TestAStallOfALargeClusterIsNotTheEndOfABurst` shows the seal, but the gain on 1,000 nodes was not measured.

## A board's cost

`cells -farms 400 -trials boards -boards 150`, and 100 farms on six nodes, one run each. Both clusters of 1,000 gave the same digest of their classic boards.

| CPU ms (calls) | `lttb`, 1 farm | 20 farms | Unrelated | Grid, 1 farm | 20 farms | Unrelated |
|---|---|---|---|---|---|---|
| 6 nodes | 87 (8) | 86 (11) | 84 (11) | 4.9 (1) | 6.1 (2) | 6.5 (2) |
| 1,000, release 0.5.0 | 326 (516) | 320 (495) | 305 (482) | | | |
| 1,000, by farm | 205 (13) | 256 (90) | 421 (404) | (2) | (21) | (123) |

As measured these **miss**: 2.4, 3.0 and 1.4 times, against 1.15, 1.4 and 1. But only the calls can be trusted. The "idle" use that is taken off rose from 7.6 cores to 20 during the trial, so the grid's figures were negative.
We did not find what ran. The fullest disk had 8.5 times the mean, so it may have been the balancers. A fair trial needs 2,000 farms, so that a large one is under half a cell, and far more time to come to rest.

A second trial, at `8ce1e8e5`, was spoilt too: the host withheld cores, and idle use ran from 5.7 to 11.6 of them. Six nodes took 74, 80 and 92 ms by `lttb`, and 1,000 took 171, 266 and 1,530, in 12, 89 and 471 calls.
Release 0.5.0 took 333, 488 and 500, with the same digest. That is 2.3, 3.3 and 3.1 times. The fullest disk had 7.85 times the mean.

## Scouts and found gateways

**Gateways keep to the scout that they are connected to,** so the other scouts had only the lists of their first second. The first gateway to turn to one had it fetch over a hundred, or got no copy from it.
Scouts now look every 5 s, and fetch before they are copied. `TestGatewaysCopyTheLabelsOfAllGroupsFromAScout` had been made to allow three calls for that. It wants exactly one again, and passes seeds 1 to 40.

**Clients' lists had met only mocks.** Reading the client for a test on 65 processes showed three faults.

| Fault | Now |
|---|---|
| A client listed gateways after its first read, by when a command has ended | Commands look first |
| Whatever answered at a listed address was believed, even another cluster | Health checks and answers must have the cluster's ID |
| A read went from one silent gateway to the next, and after three waited 2 s for each | It goes to a given node next |

## Wrong guesses, and what was not built

- We expected bytes to matter most. Differences halved what the control leader sent under load, and did not shorten the recovery.
- A cold node could pass its queries on to a warm one, which would serve the page too. That needs scopes and memory carried across nodes, and a second hop for every answer. It was not built or measured, nor was the gain of the clients' lists.
- Edits are still logged whole, as only five nodes have that log.

## Leads

1. The rig's 2,000 parts a second each make a round of Raft, and the nodes were 70% busy at 0.7 of their capacity. A pause leaves 20 s of those writes in the sockets, and most are stored only after their 4 s.
2. Fifty cold gateways make 50,000 connections, and every run answered little in its first 4 to 8 s.
3. Small charts were refused in every flood: 136 to 160 of 200.

## How it works in 0.7.0

### What changes with the number of nodes

**At any size,** a read of the cut turns to the other voters only after 20 ms and twice the leader's usual time. A silent node may be alive on a disk so old that it knows none of today's members, so the leader calls such nodes. It calls at most 32 a second, and sends the topology only to those that lack it.

**From 65 nodes on,** nodes avoid acting all at once.

- A call that no client waits for does not search for the leader. It leaves that to its node's heartbeats, and repeats about once in their period. Other calls ask one voter at a time who leads.
- Reads leave the leader alone for a second once the other voters have been quicker.
- Each node has its own moment for heartbeats. One that wakes from a pause waits a random part of the period, and for some seconds gives its peers up to 2 s more before it calls them silent.
- Work quickens a node's [pulses](../docs/internals/failure-detection.md#whether-to-replace-a-leader) for 2 s, and not for 10.
- A stall stops the writes of all groups, and would have them all seal just as its backlog arrives. So a burst counts as ended only after 30 to 40 ms more of quiet for each further node.
- A gateway rations its pings, probes and echoes, and copies its lists of labels from a [scout](../docs/internals/queries.md#finding-the-series).

**From 200 nodes on,** the five voters get no home replica and no slice. They allow their leader 300 ms more of silence. A node that takes a dead voter's place passes on its data.

**From 251 nodes on,** heartbeats come every 4 ms times the number of nodes, and not every second. `/health` fails after two periods and 3 s without an answer.

The last two, like differences, need [cluster version](../docs/internals/versions.md) 5.

#### Starting

From 65 nodes on, the control leader's poll of the groups for nodes that start is spread out, and comes at most every 5 ms times the number of nodes and groups. Each node also spreads the comparison of its files with the groups' lists over 40 ms for each further node.
So on 1,000 nodes `/ready` may take a minute, though the node serves meanwhile.
