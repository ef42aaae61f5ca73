# Refusing the excess when the cores run out
Status: replaced by [one-load-control](one-load-control.md), and then by [one-rule](one-rule.md).

## The problem

Release 0.1.0 collapsed under overload: 48 nodes on 16 cores failed 91% of their dashboards. We blamed the transport, since two
profiles were full of TLS handshakes. That was real, but **it was not the main cause**. Six nodes without TLS collapsed just as well,
once the load came from many clients. The load generator is one client, and had hidden this.

Pacing was by flow, which is one client and one class, and let each flow run at least four queries. So 700 users had no limit at all.
Everything was started, shared the cores, and timed out half done.

All runs below are single ones, of open-loop load with no retries, on a few cores of a busy machine. The figures are from the
10th second on. A small dashboard is 60 series of a day, and a wide one 240 series over 13 slices.

| 6 nodes on 2 cores | | Answered a second | Their p50, ms | `unavailable` | Refusals' p99, ms | Write p99, ms |
|---|---|---|---|---|---|---|
| 400 small a second, one client | 0.1.0 | 117 | 2,986 | 0 | 3,452 | 782 |
| | Windows | 124 | 687 | 0 | 48 | 252 |
| The same from 700 clients | 0.1.0 | **8** | 4,980 | 3,055 | 3,532 | 1,255 |
| | Windows | 134 | 891 | 0 | 69 | 365 |
| 60 wide a second, 50 clients | 0.1.0 | **0** | | 475 | 3,493 | 1,426 |
| | Windows | 11 | 1,244 | 0 | 55 | 244 |

Both used the old transport. "Windows" is the commit "Run only as many queries as the cluster's queues allow".

## What should size the limit

| Option | Verdict |
|---|---|
| A fixed number of queries for each core | Not built. It is right only if nodes have the cores that they believe they have, and if a query's wait is all CPU. It starves a distant or cold cluster |
| The time that a query takes, as 0.1.0 did for each flow | Measured above. A fail-over, a slow disk or a long link looks like overload |
| **The time that a query spends in queues** | Chosen. Workers report their wait for a core, and the gateway sees what a call spent on the way beyond the least |
| Credits handed out by workers | Not built. A dashboard needs dozens of workers at once, and would hold some credits while it waits for others |

The time on the way needs no probe, and catches what a node cannot see in its own queue: other processes on its cores, and Go's scheduler.

## Things that went wrong on the way

**Gateways drifted apart.** With one target of 150 ms, six gateways ended at windows of 15, 1, 1, 8, 1 and 6, and answers had a p99 of 2.6 s.
They all meet the same queues, so nothing pulled them together. A target that falls with the window's size gave 2 to 11, and 1.6 s.

**Ordinary queries paid for others' congestion.** Under a flood of huge queries, the history check saw 83 small requests refused, and another client's
dashboard take 3.7 s. Exports and the encoding of JSON ran outside every window. With both inside, and resting while ordinary queries
suffer, that dashboard took 0.4 to 0.9 s. The rest must outlast the symptom: with a memory of 2 s the flood came back every few seconds.

**The first second of a flood set the p99.** Queries joined a queue that had no history, and waited 2 to 3 s. Better prediction on arrival did not help
(2.1 to 2.4 s). Letting waiters leave did: answers' p99 fell to 1.1 to 1.3 s, and refusals' stayed under 810 ms.

**A fail-over looked like a queue.** Queries that had waited for a cut entered together, and their age counted as waiting time. An idle cluster then refused
requests. The history check found it within minutes of the commit. `TestQueriesHeldUpByAFailOverAreNotRefused` keeps it.

**So did a partition.** With four of seven machines out of reach, hedging took that for overload and stayed on the silent nodes, so the queries kept their places. The
minority refused 217 charts as `overloaded` that should have named their unreachable ranges. The check on separate machines found it. A query now gives up its place once a
node that it needs has been down for 200 ms, and an outage does not count as time on the way. `TestPartitionIsNotOverload` had 871 such refusals before, and has none.

**So did lost files.** We had listed the causes of a stall one by one, and missed two: live nodes that refuse a task, and calls that hang on a node that answers pings. The rule is now the
other way round: after 200 ms a round keeps its place only if some call has lately met a queue. That uncovered a real overload. Each of 1,250 doomed queries retried four times a second, and each
try made a temporary file, which took a core on every node. Holders now try a lost file three times in half a second, and retries slow down as queries pile up.
With five nodes and the checker on 4 cores, that fault still fills the cores, and 121 of 19,178 requests were refused. On 8 cores none was.

On a busy cluster, queries still each held a place for 600 ms while three replicas in turn said that they were behind. A query now leaves at the first such answer. And since a gateway cannot
tell a backlog from an overload during an outage, it then refuses nothing early, and calls a query that gets no turn `unavailable`. The price is that a flood during an outage is refused late.
`TestReplicasThatAreBehindAreNotOverload` went from 1,137 refusals to none.

**Hedges took a quarter of the capacity** in the simulated flood: 99 answers with 69 hedges, and 131 with 16 once a saturated gateway stopped sending them.

**One query for each gateway can be too many.** On 24 nodes with TLS and 4 cores, at 60 wide dashboards a second:

| | Answered a second | Their p50, ms | `unavailable` | Write p99, ms |
|---|---|---|---|---|
| 0.1.0 | 0.2 | 5,277 | 506 in 10 s | 4,081, and 30 failed |
| Shared connections, windows of at least one | 11.5 | 3,513 | 9 in 10 s | 215 |
| Windows below one, two runs | 8.3 and 10.6 | 2,731 and 1,302 | 0 in 15 s | 518 and 153 |

Our first version of that let the opening wave's queries push the window to 0.2, and the simulated cluster then idled for 3.7 s. Now only a query that ran
alone can take it below one. **Still short:** in the first 10 s after a restart, 80 of 565 of those dashboards were `unavailable`, because every gateway opens with
its usual window on a twelfth of the cores that it believes it has. A second flood on the warm cluster had none.

## Writes waited for Go, not for cores

With the windows in place we gave each of 3 nodes 2 cores of its own, expecting the easy case. Writes took **a second**. Go has no priorities, and polls the
network only when a thread runs dry, or every 10 ms. A write has about a dozen hops, and each queued behind query work. The runs on shared cores had not shown it.

1,200 small dashboards a second from 700 clients:

| Threads, and turns at once | Answered a second | Write p50 / p99, ms | Refusals' p99, ms |
|---|---|---|---|
| 2 and 3, as in 0.1.0 | 456, 582 | 1,066 / 2,350 and 850 / 1,643 | 1,797 and 1,337 |
| 3 and 2 | 387 | 20 / 115 | 27 |
| 4 and 3 | 430 | 30 / 85 | 32 |
| 5 and 3 | 616, 570 | 10 / 34 and 13 / 35 | 11 and 12 |
| **4 and 2** | 474, 593, 437 | 9 / 54, 6 / 31 and 6 / 29 | 13, 9 and 11 |

Spare threads leave the choice to the kernel, which favours one that has just woken. The rates differ more between runs than between rows. At 150 a second, CPU was 20 to 21 s
with the choice and 23 s before, so the spare threads cost nothing that we could measure. The price is that a `huge` flow has one turn of two, not two of three: 15 answers a second, not 19 to 25.

## Not fixed

A client that floods with selectors that never repeat has each one planned before it is refused. At 1,000 a second on 2 cores, other clients' dashboards still took
under 820 ms. Fairness within a class counts queries, not their cost, so 50 clients with wide dashboards crowd out 10 with small ones.
