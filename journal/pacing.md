# Pacing the tick

**Stands.** It replaces the fixed tick of [posts.md](posts.md). A busy cluster now [keeps a shorter tick](short-tick-beside-queries.md), and the shortest is 12 ms.

## The problem

A post that was in no hurry waited for a tick of 96 ms, so its median was 60 ms on an idle cluster. But a round of the logs costs 10 to 17 ms of CPU, so a busy cluster needs that tick.

## The rule

The cluster's tick is the longest that any node needs, and a node needs the shortest that leaves it under 60% of its cores. That is 30% while it serves queries, and it needs 96 ms once a query has waited 2 ms for a core.
It asks for half the tick only if it would stay under its share even if rounds were all its work, so the tick comes to rest.

| Option | Verdict |
|---|---|
| Each gateway paces itself, as the first prototype did | An idle gateway would spend the cores of busy leaders and followers |
| Go by how long posts take | A slow disk or link looks like a full core, and a long tick saves nothing there |
| One tick, passed on by the control leader | Chosen. Covers, reads and heartbeats carry it, so it costs no message. A node of 0.6.1 sends zero, which means 96 ms |

A node without writes or reads says its need only once a second, and so takes four seconds to go from 6 ms to 96. At first it took twice that, since it waited to hear each new tick before it measured again.

## Measured

`waysin -tls -fleet wide`, three nodes of two cores, in turn with 0.6.1, with points read back. Four such clusters shared a host of 32 cores and its disk. The build has all of this entry but the 30%.

| Posts a second, `-even` | p50 in 0.6.1, ms | Now | p99 in 0.6.1 | Now | Cores in 0.6.1 | Now |
|---|---|---|---|---|---|---|
| 100 | 62; 61; 62 | 4.0; 4.6; 4.6 | 108 | 7 to 9 | 0.2 | 0.6 |
| 1,000 | 69; 69; 70 | 8.3; 8.7; 8.9 | 118 | 14 | 0.3 | 1.9 |
| 10,000 | 81; 83; 85 | 15.8; 17.3; 17.5 | 129 to 135 | 35 to 37 | 0.8 | 2.3 |

The first two rows' build also had the [frames that lost](one-loop.md#the-steps-towards-it), as did that of these.

| 10,000 devices | p50 in 0.6.1, ms | Now | ns a point in 0.6.1 | Now |
|---|---|---|---|---|
| Collectors of 100 | 70; 58; 66 | 10; 12; 13 | 690 to 810 | 1,600 to 1,680 |
| Remote write of 100 | 61; 53; 61 | 17; 20; 22 | 1,080 to 1,120 | 1,700 to 1,890 |
| Arrow of 1,000 | 76; 104; 98 | 90; 100; 88 | 1,380 to 1,600 | 1,500 to 1,640 |

So a lightly loaded cluster uses up to six times the CPU, by design, and makes about ten times the syncs. A figure for points a CPU-second means something only near saturation.

A backfill took 672, 634 and 711 ns a point, against 618, 605 and 589 in 0.6.1. Pacing is not the cause: with the tick held at 96 ms the same build took 682, 624 and 723.

## Beside dashboards

I had thought that a query's wait for a core would be sign enough. With 60 dashboards and 2,000 posts a second, on nodes of one core and an overloaded host, the builds took turns:

| | Dashboards' p50, ms | Their p99 | Posts' p50 |
|---|---|---|---|
| The tick held at 96 ms | 5.9; 6.8; 6.4 | 14; 17; 26 | 76 to 81 |
| Paced, at 60% | 5.6; 5.9; 10.5 | 27; 17; 57 | 14 to 20 |

In three more pairs on a still busier host, the p99 was 35, 87 and 118 ms against 45, 58 and 75, and the median was 0.1 to 4.7 ms worse. So a node that serves queries now keeps to 30%.
With that, on a quiet host, three nodes of two cores beside 3,000 posts a second, in turn with 0.6.1 and without TLS:

| ms | 0.6.1 | Now | Now, with the tick held at 96 ms |
|---|---|---|---|
| 40 dashboards a second: their p99 | 14.6; 10.7; 11.7 | 9.3; 9.7; 11.4 | 9.5; 11.1; 9.4 |
| Posts' p50, and p99 | 73 to 75; 122 | 23 to 25; 63 to 96 | 71 to 74; 122 |
| Posts' p99 while a node is killed | 301; 302; 329 | 252; 288; 236 | |
| 300 dashboards a second: their p99 | 11.4; 11.9; 9.8 | 10.7; 10.9; 11.6 | 11.1; 11.6; 11.2 |
| Posts' p50, and p99 | 72 to 76; 123 | 71 to 73; 122 | 72; 121 |

The dashboards' median was 4.7 to 5.7 ms in all. They have 200 series of two minutes, and longer ones were not tried. At the longest tick a post's p99 is still over 100 ms.
The same build had a p50 of 15.4, 11.2 and 14.2 ms at 10,000 even posts a second, and a p99 of 24 to 41. Near saturation nothing was measured: with 25,000 senders `waysin` itself failed, with either build.

## On eight machines

Nodes of four cores, 2 ms apart, took 10,000 posts a second. Without dashboards their posts used 9.2 cores, against 1.8 on the longest tick, and still waited 35 ms at the median. So a round costs about 65 ms of CPU there.
A node now needs a tick that is at least as long as its covers take, up to 24 ms. That has been seen only in the simulation.

Beside dashboards the posts waited 110 ms, and 210 at p99, where the target is 100. No tick of 96 ms can meet that, so I built one of at most 48 beside queries: `experiments/lost/tick-of-48-beside-queries.patch`.
By the figure above it costs 0.7 of the 24 cores that a burst can get. Yet the p99 there was 150 ms even on a short tick without dashboards. One run with it, on hosts that withheld more time, gave 85 and 240 ms. So the target is missed either way, and dashboards come first.

The entries of seals and merges each had a round to themselves. While writes come within 12 ms of each other, they now wait that long for one. In the worst seed of the simulation's backfill that took a post from 0.50 syncs to 0.33.

## The timers

At a tick of 6 ms, half of a post's wait was three sleeps, each of which Go makes at least a millisecond long. These are single runs of 4,000 posts a second on a busy host.

| | p50, ms | Cores | Syncs a second |
|---|---|---|---|
| With all three | 12.1 | 1.71 | 1,150 |
| The writer does not wait for other leaders' entries | 10.2 | 1.69 | 1,600 |
| Or the control leader does not wait for other covers | 10.4 | 1.75 | 1,570 |
| Neither waits | 9.4; 10.3 | 1.87; 1.72 | 2,060 |
| And a leader counts its bundles: **chosen** | 8.4; 8.5 | 1.95; 1.83 | 2,490 |
| No wait at the leader either | 8.7 | 2.09 | 3,230 |

From a tick of 48 ms on the sleeps stay, since the cores are then needed.

## Groups that pause

A bundle has one reply, so a group that applies a seal or encodes a checkpoint delayed every post to its leader.

| Option | Verdict |
|---|---|
| Reply after a deadline, and have the gateway send the rest again | Under overload, slow parts would be logged twice |
| Reply with tickets for the rest | A new call and new state, and the check of a later part would still wait for the group's lock |
| Leave out the parts of a group that is known to pause | Chosen. They go alone, as any failed part does. A checkpoint also waits up to 0.5 s for a moment with no proposal |

At first every seal counted. Small groups' parts then left their crowd for nothing, and `TestABackfillSharesSyncsAndOutlastsAnyOneNode` failed. So it takes 2,000 series, or a checkpoint of 256 KiB.
In the simulation, a part beside a seal of 100 ms no longer waits for it. The gain on real nodes was not measured.

The group itself still pauses. With 26,000 series, a seal's entry takes 5 ms of CPU at the median and 13 at most.

## How it works in 0.7.0

### Which writes wait for the tick

Up to 24 ms, a leader logs a tick's parts as soon as it has had as many calls as on the tick before, and nothing else waits to share a sync.

A write is in no hurry if both of these hold.

1. Its sender will hardly notice the delay. It has itself buffered a point for 400 ms and is not behind, or it has been silent for 250 ms.
2. There is someone to share with. Another such write has come within four ticks, and at the shortest tick one comes for every second tick on average.

Any other write leaves at once, or as soon as those that come with it are in. So does a large burst. While a gateway has many points under way, leaders may still hold them for up to 24 ms to share a sync.
A backfill is therefore cheapest and quickest in requests of about 10,000 points. If it must come in small ones, it needs a few hundred in flight. Small late posts that come in a crowd wait up to 25 ms for those ahead, so that their senders stay together.

Writes that have only a few points for each of many groups cost mostly messages, which the line does not count. So while such writes have been under way for over 25 ms, or 250 ms if they left on a tick, later ones wait for them for up to 0.5 s, and then leave together.
A client that sends far less than the others does not wait.
