# A short tick beside queries

Status: current. It changes the rule of [pacing](pacing.md).

## The problem

Beside dashboards a post waited 75 to 87 ms at the median, and about 200 at p99. The targets are 30 and 100, and the limit is about 11.
On idle cores, 15,000 posts a second took 2.4 times the CPU of 0.6.1.

## Where the wait went

`experiments/lost/phases-of-posts.patch` has a node note each post's phases, and adds switches. With it, `wholejob --size host --history 30d --period 16s` ran on a quiet machine of 32 cores, **once for each row**.
A third of such a period is a burst of dashboards. The crowd is the posts that came in the first 200 ms of every fourth second. All rows have the cheaper round of below. A burst had no steps, unless the row says so.

| Mean ms, outside the crowd | Unread | For the tick | Parsing | The logs | The cut | Answering | Posts' p50 | Nodes' cores: burst; after | Dashboards' p50/p99 |
|---|---|---|---|---|---|---|---|---|---|
| Tick of 96 ms, and steps of 24 in a burst | 7 | 48 | 3.5 | 11.5 | 3.3 | 0.8 | 87 | 7.3; 3.3 | 11/58 |
| **As paced now, mostly 24** | 3 | 12 | 1.1 | 6.5 | 2.9 | 0.3 | **30** | 8.8; 5.5 | 12/72 |
| That, with steps of 24 | 3 | 11 | 1.0 | 6.1 | 2.6 | 0.3 | 28 | 9.3; 4.8 | 12/65 |
| That, with no steps, and a line that lets in four times as much | 3 | 11 | 1.1 | 6.0 | 2.8 | 0.3 | 29 | 9.3; 4.7 | 12/95 |
| That too, and writes' turns before all queries' | 3 | 12 | 1.1 | 6.4 | 2.7 | 0.3 | 29 | 8.9; 5.0 | 12/72 |
| Tick of 12 | 2 | 6 | 0.6 | 5.4 | 3.1 | 0.2 | 19 | 10.3; 6.4 | 12/88 |

The kernel's age of a request is rounded up by 10 ms, so 9 ms are taken off "unread" here and below.

**So the tick of 96 ms saved 1.5 of 24 cores**, while over 14 were idle even in a burst. A round costs six nodes about 40 ms of CPU, and three nodes 11.
Dashboards may have become slower by a millisecond at the median, and by 10 to 30 at p99. One run of the old tick cannot settle that.

## The rule

A round costs a node about 2 ms, and 1 more for each peer. **A busy node asks for the tick at which that is an eighth of its cores**, but for at least 24 ms, and at least as long as its covers take.
It still asks for 96 ms if it takes batches, or its line stands. Then nobody would notice the shorter wait.
Posts of 800 points from the large target's turbines counted as [batches](tick-for-batches.md), and waited 120 ms beside 60 idle cores. So over 330 live posts a second at one gateway are now a fleet, whatever their size. That has run only in the simulation.

| Option | Verdict |
|---|---|
| Go on to 96 ms while any node is over its share | One node at half speed, or a moment's burst, would set every post's wait. It is done only for [a node that queries fill](#a-burst-needs-those-cores) |
| Measure what rounds cost | Not built. Their time is in the kernel and the scheduler, mixed with that of queries |
| 12 ms between bursts | 10 ms less for 1.6 more cores |
| **A price by the number of peers** | Chosen. On machines with dear messages it is too low, until covers become slow |

The shortest tick is now 12 ms, and was 6.

## A burst needs those cores

That rule alone was wrong for the lean target. There a round also passes through tunnels, and few cores are idle in a burst. In three runs in turn with 0.7.0, the worst class's p99 in faults was 1,200 to 1,400 ms, against 590 to 920.
Runs on those machines differ too much to compare rules. So one run had 21 healthy periods of 16 s, and its nodes changed their rule with each, by `experiments/lost/three-rules-of-the-tick.patch`. Nothing failed, and 3,000 checked series were exact.

| Seven periods each | Nodes' cores: burst; after | The slowest 1%'s queue for cores, ms | p99 of 90 days by 200 | That in the median period | Posts' p50 in the median period; p99 |
|---|---|---|---|---|---|
| The rule above | 16.8; 9.1 | 101 | 850 | 530 | 51; 190 |
| **That, but 96 ms while a node that serves queries uses over 60% of its cores** | 14.8; 8.5 | 36 | 530 | 430 | 69; 220 |
| 96 ms on any busy node, as in 0.7.0 | 15.1; 6.8 | 48 | 920 | 520 | 110; 320 |

The second was chosen, since dashboards are the main job. The last row's p99 come from two bad periods, so the cores and the queue are the firmer figures.
The other figures in this entry are from before that change.

## A cheaper round

| Change | Gain by itself |
|---|---|
| A receipt also names how far its group has got, and the gateway covers that. The first cover of a tick then leaves nothing for the others | In the simulation, 83 ticks take 88 to 92 cuts, and took 173 |
| The writer awaits the groups that had entries on both ticks before, as a write waits for the last leader anyway | There, a node syncs 2.2 times a tick, and did 4.1. Posts wait 0.1 ms longer |
| No heartbeat while a group's entries commit | Four messages less for each group in 75 ms, by count |

`waysin -cores 4 -fleet wide -even`, three nodes, in turn on the quiet machine, with points read back:

| | ns a point before a seal: before | Now | Median wait in ms: before | Now |
|---|---|---|---|---|
| 15,000 posts a second | 3,217; 3,139 | 2,287; 2,017 | 10.9; 10.8 | 15.7; 14.9 |
| 100 | 68,270 | 74,100 | 3.5 | 3.8 |

**Neither is back at 0.6.1.** The first is about 1.6 times that, by the earlier ratio. The second has gained nothing, since each of its posts is a round by itself.

These were weighed, and not built.

- **Holding back commit notices** until the next append would save a fifth of the messages. But a follower can serve any cut today, even if its leader has just been paused, since the notice left before the receipt.
- **Writing lanes from the sender's goroutine.** Nearly every pass wakes another goroutine anyway, which is why [frames](one-loop.md#the-steps-towards-it) gained so little.
- **Syncing without telling Go's scheduler.** At 100 posts a second its monitor thread is 17% of the CPU, as each sync wakes it for about eleven naps. But a stalled disk would then stop the collector, and so the node.

## The crowd

A burst leaves its gateway at once. But leaders then held it for steps of up to 24 ms, while the line held back the rest. Live posts now take steps of 6 ms for the first 0.6 s of a burst.
In the simulation, 4,500 posts in 50 ms are 75 ms of work. The slowest took 103 to 118 ms with long steps, 75 to 77 with short ones, and 71 to 80 with none.

On the host that change did not show. With no steps the crowd's cuts took 9.5 ms in place of 5.7, which is why short steps were chosen. Those were not run there.

| The crowd, from a post's arrival to its answer | p50, ms | p99 | p99 of all posts, by the generators |
|---|---|---|---|
| Tick of 96 ms | 58 | 119 | 180 |
| As paced now | 38 | 71 | 170 |
| With steps of 24 | 39 | 65 | 200 |
| A wider line | 46 | 109 | 150 |
| That, and writes first | 34 | 54 | 150 |
| Tick of 12, in which some cuts took 100 ms for an unknown reason | 33 | 188 | 180 |

**The p99 of 100 ms is missed, and the generators stand in the way.** The crowd is due within 50 ms, but a tenth of the posts in its 200 ms reached a node after 82 to 112.
A generator takes about 60 µs to send a post and read its answer, with no large part in its profile. So the four cores that post need 110 ms for the crowd.
I had guessed that the line's window and the turns of charts were the cause. Putting writes first took the widest dashboards' p99 to 190 ms, against 75 to 150, so it stays out.

## A slow machine

With a node on half its cores, posts took 33/160 ms against 30/170. Its bundles took 8.0 ms on average, and the others' 5.5 to 6.3. That is not worth an election.

On crowded hosts it is worse: a cut once took 39 ms because its leader was starved. So a node hands over its leads if it is **sluggish**: its timers are late by 2 ms more than twice its peers' median, for 2 s.
Timers show just what delays a leader, which is the wait of a thread that wakes. The time stolen from queries' turns would show nothing without queries.
On a host that withheld half of all time, the slowed node's timers were 17 ms late and its peers' 5 to 6, and its bundles took twice as long. The hand-over itself has been seen only in the simulation.

The node says so in the field of its pulse that 0.7.0 reads as "wants no lead". A node that tells no lateness is not compared with, so this needs no cluster version.
At first the verdict faded by beats, so an idle node kept it for minutes. The simulation of the logs found that, by its stuttering nodes.
Posts whose gateway is the slow node still wait for it.

## A lone node's mark

The [sync mark](bugs/lone_node_takes_acknowledged_for_torn.md) need only be durable before the log's last page is written again. So a batch is now acknowledged first, and the record that follows a sync waits for the mark.
Of a post's two marks, one is then synced beside the cover, and the other after the answer. In two pairs of 600 posts on a noisy host the median fell from 1.98 and 2.41 ms to 1.85 and 1.72. The number of syncs is the same.
