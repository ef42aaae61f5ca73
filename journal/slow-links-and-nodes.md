# Lost packets, and a node that is slow but not down
Status: current.

Both showed on six virtual machines of 4 cores, with 15 `scada` turbines of 90 days.

## One lost packet looked like a failed node

A bulk load caused about 30 elections, and each node had retransmitted 400 to 900 segments. Linux waits at least 200 ms before it sends a lone lost segment again, which is
as long as a leader may be silent. We took that for the cause, wrongly: [long collections](stalls-and-elections.md) were. But calls share one connection, so every call behind a lost packet waits too.

Linux 6.15 lets a socket lower that wait. With 0.5% of each node's packets dropped, 60 dashboards a second of an hour or a day, and the builds in turn for 18 s each:

| Least wait | Dashboards' p99, ms | Writes' p99 |
|---|---|---|
| 200 ms | 402, 335 | 554, 554 |
| **50 ms** | 183, 108 | 346, 84 |

Medians did not move. 50 ms stays above the 40 ms for which a receiver usually delays its acknowledgement. Clients' connections keep the kernel's default, as they may cross the world.

## A starved node keeps its share

We ran the whole job in proportion: 26 cold dashboards a second with an eighth cached, beside 1.1 million points a second. For six minutes 200 series of 90 days had a p99 of 234 to 852 ms.
For the next ten it was 2 to 6.6 s, before, through and after a window's close and one node's repair. Some charts ran into the node's timeout of 5 s, and the client's retry answered them.

One machine's host had taken 1,000 core-seconds from it, against 30 to 290 from the others, and its syncs took six times as long. Such a node reports no backlog and answers every ping, so it stays the
owner of its series, and each of a long chart's 17 rounds waits for it. With up to seven calls in a round, the longest wait counts as the cluster's, so every gateway also shrank its limit to the least.

Commit `b92b410` shuns a node whose answers are held up three times as long as the others'. In the simulation the node then loses over 60% of its tasks. On the machines we starved one node with a real-time
process that took two thirds of each core, and ran the builds in turn. These are the medians and the slowest dashboards of each 5 s, once the restarts had passed:

| | Median, ms | Slowest |
|---|---|---|
| Without | 57 to 170, then 42 to 62 | 803 to 1,571, then 308 to 706 |
| Shunning | 50 to 110, then 33 to 51 | 334 to 712, then 213 to 678 |

The second pair overlaps, both builds gained as their caches warmed, and neither had the 5 s waits. So those runs showed no gain, and we took the change back.

**That was a poor test, not a poor change.** On 16 machines whose hosts took up to 40% of some, 200 series of 90 days had a p99 of 0.6 to 3.6 s under the usual load.
By the time that four builds were ready the hosts were calm, and all four gave 0.3 to 0.7 s. So we starved two of the 16 ourselves, of half of each core. With 700 users and a burst, an eighth cached, and the builds in turn for 12 s each:

| Two runs each, ms | p50 | p99 | 200 series of 90 days, p99 | p99 with no node starved |
|---|---|---|---|---|
| Without | 75, 81 | 371, 427 | 763, 737 | 221, 212 |
| **Shunning** | 44, 50 | 284, 250 | 585, 444 | 197, 224 |
| Shunning, and no [rests](giving-way.md) for excess queries | 48, 54 | 344, 311 | 605, 490 | 187, 218 |

We had suspected the rests, and they cost nothing here. Later, with shunning and a host that took 30% of one machine, that class stayed under 760 ms. That is not the same test, so it is not shown that shunning removes the waits of seconds. A starved node is also still a gateway, and one node's wait
still counts as congestion in a cluster of up to seven.
