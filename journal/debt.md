# Refuse by the debt of work, not by the wait

Status: current. [load.md](../docs/internals/load.md#admission) has the rule. It goes on from [one-rule](one-rule.md).

## The problem

A query was refused if it had waited 833 ms in a queue that had not shrunk. But much besides an overload makes queries wait, and each cause had been given an excuse of its own: reads of the cut that were stuck, a replica that faltered, a store that failed, a waiter that overslept, and slow messages among more than eight nodes.
These were still left:

| Case | What happened |
|---|---|
| The rolling upgrade under the history check, on three cores | 22 charts were refused while a node refilled its disk, though the slowest answer took 1.04 s |
| Six rounds of `old-majority` on two cores | 142 charts got `overloaded` |
| The whole job | The widest charts queued for seconds at gateways whose nodes were under half busy. After all nodes were paused, hundreds were refused |

The limiter mostly made those waits itself. One query that met 250 ms of queues cut its class's limit, and a late message counts four times. But those queues were of posts, repairs or shorter charts, so running fewer queries did not shorten them.

## The rule

An overload is more work asked for than done. So each class keeps that difference, and the rate at which its work gets done. Three things follow.

- A waiter is refused only if the debt would take over a third of its timeout to repay.
- Queues at the nodes are kept short only once a debt grows. Before, a query may meet 800 ms.
- What the gateway has lately answered in 800 ms may always be in flight.

An outage is no work being done. A query that stands still for longer than its work and the reported queues explain gives back its place, whatever it waits for. That replaced four of the excuses.
A gateway must still be told that it was paused itself, as it often has no query open to notice that. And it is told whether a store works, since one round from a store may take seconds.

## Each step, in the simulation

Each row has those above it. The columns are `TestFloodFromDiskMakesNoWorkDearer`, which allows 2 s, the 300 gateways of `TestThreeTimesCapacity`, and one seed of `TestLittleOfAFloodThroughManyGatewaysFailsLate`, which allows about 70.

| | From disk: p99 of answers | 300 gateways: p99 | Late failures of 2,400 |
|---|---|---|---|
| The old rule | 1.46 s | 1.80 s | 0 to 56, on 12 seeds |
| Debts, and no bound under 800 ms until one is too large | **4.58** | **Timeouts** | **535** |
| The rate counts less its standard deviation; a query weighs at least its messages' time | **2.31** | **Timeouts** | 67 |
| A query joins queues of 300 ms plus its age; long queues are no outage; only three that are alone meet by chance | **2.16** | 2.28 | 27 |
| That bound ends at 600 ms, as before, but the usual load passes it | 1.56 | 1.92 | 25 |

We guessed that a calm class needs no bounds at all. But one of 48 gateways sees two queries of a flood in a second, and by the time that its debt shows, all have filled the nodes.

That still cost something in a flood's first two seconds, and on eight machines two bursts still had 44 dashboards refused. Five more steps followed.

| Step | Why | Gain |
|---|---|---|
| Queues shrink as soon as a debt grows, not only from the first refusal | Those who had waited longest at the gateway also met the longest queues | The p99 of a real `crowd` fell from 1.87 s to 1.29 and 1.42. The old rule had 1.16. Late failures fell from 25 to 1 |
| A few long requests among many always start | With one a second, a class's rate less its deviation is nothing, so any wait was an excess | At 1.3 times the capacity, 2 of 3,500 failed in five simulated bursts. With the deviation taken off this bound too, 16 did |
| A class that runs more requests than are answered in a second is strained | Requests whose cost is underrated find room, and make no debt | `TestCrowdIsServedAsFarAsTheCoresGo` failed 3 of 20 other seeds, and then none |
| No refusal while the limit still doubles | A distant cluster's first round trips looked like a debt | `TestDistanceIsNotOverload` passed its own seed and failed 10 of 10 others, and then none of 20 |
| A request that is spared passes the nodes' queues | It can no longer be refused, and 299 other gateways kept the queues long | No timeout among 300 gateways |

Judging a debt by the rate of all classes together lost. Where nodes share cores, costs are overrated unevenly, and a flood's p99 went from 1.6 s to 4.3.

In the end the three columns above are 1.38 s, 1.84 s and 3. On six gateways a flood's p99 is 1.0 to 1.3 s, against 1.0 to 1.2, and 93 to 99% of the capacity is answered, as before.
**The limiter has fewer excuses, but no fewer lines.** The bounds on a flood's first wave all had to stay.

## On real processes

| | Before | After |
|---|---|---|
| The rolling upgrade, three cores | Failed, one run of one | Passed three of three, the first without the last two rows |
| `check local --nodes 4 --rate 40 --fault old-majority --rounds 6`, two cores | 142 refused | One `overloaded` at a timeout, and after the next fix none |

That one had waited 4 s for a cut, and ran out of time in the rush after it. A query that has ever hung now ends as `unavailable`.

## Where messages fill the cores

On 120 processes with three cores, the p99 of a flood's refusals went from 1.0 s to 5.4 with debts.

We first guessed that the flood's own queries hung, and passed for an outage. So an outage no longer ends an overload. That left the 5.4 s as they were, but helps in the simulation.
With 12 nodes on two cores and messages of 8 ms, no rule answers anything of a flood of 3,600. On five seeds 166 to 289 failed late under the old rule, 660 to 920 under debts, and 297 to 546 with this step. Queries that timed out were repaying debts, and [without that](bugs/k16_k37_flood_ends_in_timeouts.md) it is 141 to 163.

A log of each judgement showed the cause. A new kind of query owed the 1 ms of its plan, and one that was planned late stayed in that class and repaid its whole cost. All requests of a class now owe and repay the same.
In one run the p99 was then 1.05 s, and none timed out, where 1,100 had. Another client still had 22 small charts refused, as they share the class of plans.

```sh
go run -C experiments ./overload thousand --binary B --dir D --nodes 120 --groups 120 --gateways 6 --devices 5 --writers 240 --own-cores 0 --capacity 30 --rows floods --flood 20s --factors 10
```

## Not built

- **Refuse by the nodes' queues alone,** with no line at the gateway. It is the simplest, but what piles up in an outage would fill those queues and get the next queries refused.
- **A fixed capacity from `--cores`.** A flood on 300 nodes that share 16 cores asks for 8% of that, and so does an ordinary load elsewhere.

## The whole job

`wholejob --size host --period 12s --periods healthy,one-paused,every-second,all-paused`, three runs of `9e2fefa0`, which has the first table's rule and no [pinned copies](bugs/dropped_copy_fetches_file.md). The machine waited 77 s for its host in the first.

| | Runs |
|---|---|
| Failed dashboards, outside the pause of all nodes | None, of about 3,500 each |
| Failed around that pause, which with `--period 16s` had been 380 to 513 | 55, 35, 29 |
| p99 of 200 series of 90 days, healthy, ms | 410, 700, 660 |
| With a node paused | **4,700**, 420, **2,800** |
| Beside posts of every second | **3,900**, 510, 540 |

The slow periods led to the pinned copies. That size was not run again. On eight machines with those, bursts fill 80 to 95% of the cores, and the p99 was still 3.0 and 4.1 s.
