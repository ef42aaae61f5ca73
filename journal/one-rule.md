# One rule of admission

Status: current, but [debt](debt.md) replaced who is refused, and how outages are told.

## The problem

Release 0.3.0 refused a request by predicting its wait. Each time the prediction was wrong it got an exemption: for bystanders, light queues, near turns, backlogs and lone writes. Writes had a second rule.
The exemptions made most of the worst cases. They kept a waiter for 3 s, and with five clients they let each of 48 gateways run several of the largest queries.

[load.md](../docs/internals/load.md#admission) has the rule that replaced them, and [runs/overload.md](runs/overload.md) every run. [never-collapse](never-collapse.md) has the loops outside admission.

## Who is refused

| Option | Verdict |
|---|---|
| Predict the wait | What we had |
| A fixed deadline of 750 ms | Tried before this. Bursts that fit lost 12 of 700 charts and 34 of 1,500 writes |
| A deadline of 833 ms | 180 of those 1,500 writes were lost |
| **That, unless the queue has shrunk since the request came** | None is lost. A burst's queue shrinks by then, and a flood's has grown |
| After the first refusal, refuse all that have waited a third as long | 17% of a write flood's refusals came after a wait, where the test allows a tenth of the others |
| **After it, keep the queue short for those that come later** | Under a tenth |

A short queue refuses a few requests by chance, even at 0.8 of the capacity. So an overload ends when refusals are rare, and not when there are none.

## Who is spared

A client is modest if it has lately asked for far less than another. That one test replaces the memory of who was refused.

| Modest is | Result |
|---|---|
| Under half of the average | Among five equal clients, chance makes about a tenth of the requests modest, and in a flood of ten times that is the whole capacity. With this and the faults below, answers on 48 machines took 3.2 s |
| Under an eighth of the most | A gateway that sees three requests of a flood cannot tell it from a bystander |
| **Under half of the most, times that client's share of all demand** | Both cases work. With many gateways it also needs [a margin](#the-nodes-queues) |

## Classes

Classes were four times apart, by measured cost. Measured cost grows with the load, so a flood spread over three classes, and each had places of its own. And a day's chart was billed for its whole weekly runs, which put it in the flood's class:
6% of the small dashboards were refused. Classes are now twice apart, by what the plan says, and none was refused.

## Many gateways

With 48 gateways, one large query each is more than the cluster should run. But at its capacity two or three often meet at one gateway, and must not be refused.

| Option | Result |
|---|---|
| Each gateway looks at its own node's queue | Not built. The fastest machines would always see none |
| One node admits all large queries | Not built. It is exact, but adds a hop and a thing to fail |
| Three may run until the class is overloaded | A simulated flood of ten times began with 134 queries, and 3.2 s |
| **A second starts after 300 ms, if no flood has shown itself** | About 100, and 2.3 s |
| A place rests for three times its query's excess wait, up to 3 s | Where the cluster answered 14 a second, the median stayed at 2.2 s |
| Add each excess wait to the rest | 300 simulated gateways answered 81% of their capacity: the first wave was remembered for too long |
| Add half | 89%. But a rest begins only when a query ends, too late for a flood's first wave. From disk the p99 was 2.0, 2.4 and 3.9 s at 1.5, 3 and 10 times the capacity |
| **Nodes report their queues, and gateways hold back the classes that fill them** (`45c8f5f`) | It replaced the rests. Its own measurements were lost; the next section has it on one host |

A round used to count with its usual wait, passing over the worst third of its calls. So a few full disks went unnoticed, while they held every query for seconds. The longest waits now count too, beyond 300 ms.

## The nodes' queues

We offered 48 gateways on eight cores about 180 dashboards a second from disk, where they can answer about 24, and logged every start and end. Each row is one flood of 15 s, with the changes of the rows above it, on a host that others used too.
"Bound" is the longest reported queue that a query may join.

| Build | Answered a second | Their p99 | Timed out | What the log showed |
|---|---|---|---|---|
| `45c8f5f`'s rule: a bound of 600 to 1,200 ms by lot, and half that in an overload | 15 | 4.9 s | 126 | The flood fell in two classes. Nodes named the larger, so the smaller saw no queue. All that the larger started meanwhile passed as modest, into queues of up to 6.8 s |
| Nodes name every class with over a third of the commonest's steps. The bound is 300 to 600 ms, and 1,200 for the modest | 23 | 4.7 s | 0 | A third of the starts were still modest, and held the queues at their bound |
| The most demanding client counts less its standard deviation, and the modest have no bound again. The bound is 150 to 300 ms | 21 | 2.4 s | 0 | Hardly any was modest. But some were refused at 14 a second: a waiter that drew a low bound lost to newcomers at other gateways |
| The bound is 150 ms and a third of the request's age | | | | Not run here. In the simulation, whose nodes have disks of their own, a load that fits was refused |
| The bound is 300 ms and the age, up to 600 | 20 | 4.1 s | 1 | It suits the simulation. Here the median stayed over 2 s |
| **That, divided by the square of how far the last query's real wait exceeded 600 ms** | 25 | 3.3 s | 0 | The median was 1.2 s from the third second on. The p99 is the first wave's |

No fixed bound suited both, since nodes that share cores wait mostly in the kernel and report too little. So the bound follows what queries really meet.
Of five equal clients at four requests a second, 129 requests of 2,000 were modest by chance, and now 41 are. A margin that left out the client's share of the demand failed to spare one bystander among four requests of a flood.

Request bodies get their memory from the same kind of limiter since `45c8f5f`, and its queue is the one for parsing.

## Exports, and late refusals

A client could not begin an export while its other exports waited and any class was overloaded. In the history check that refused a bystander's exports in four runs of six. Sparing the modest left two of ten, both in the calm second after a flood, while the mark lasted.
Now it also takes a refusal within the last 300 ms.

A request that a shrinking queue had carried past its deadline was still refused if its class became overloaded later. That is our guess for a refusal after 1.14 s in `slow-readers`, which we did not trace. It is now judged once.

## Writes

A flood of writes was parsed before the door saw it. That took the cores from storing, and the wait for them came on top of the door's. A large write whose body has come now gets its turn first.
With a core for each node, the p99 of its refusals had been over 1 s on four seeds of ten. It was then 847 to 868 ms on all.

A write learns of no queue, so the door goes by its time, and by the mean age of those in flight. After a simulated leader was paused in a flood, its heir built a queue of over a second while that mean stayed near 200 ms, and another client's write waited in it.
That failed 2 seeds of 16, and 4 of 16 with the changes above. Writes in flight are on average half way, so the door now goes by twice their age. On 12 seeds the slowest such write then took 765 ms, and the flood got 92 to 108% of the capacity.

The router tells the door of an outage. We tried to let the door judge that itself: late writes gave up their places once the oldest was older than 300 ms and twice the slowest that had lately been stored.
That passed the three simulated outages. But a flood looks the same from the door, and `TestLateMessagesAreNoOutage` collapsed to one write a second, of a capacity of 60.
The patch, `experiments/overload/door-judges-outages.patch`, applies to `337003f`.

## Resting on starved nodes

Nodes measured the kernel's queue and made excess work rest, for the sake of five nodes on two cores. We ran the check's overloads on ten seeds with it and without. Neither build passed any there, since both still had the fault above.
Apart from the flood of writes, another client's request was late or refused on about six seeds with it, and about six without. With a core each, six seeds passed with it and eight without. So it went, with the notion of excess.
On the last build we put it back once more: six seeds of ten passed with it, and nine without, on the same machines.

## Not solved

- **A flood's first wave is about one query for each gateway.** Where that is 2 s of the whole cluster's work, the first answers take longer. 48 gateways kept a p99 of 1.9 s at 10 times on 24 cores, but on eight the first answers took up to 3.6 s.
  The 174 gateways that once timed out at twice their capacity were not run again.
- With five nodes on two cores, a bystander's dashboard was refused in `slow-readers` on one seed of ten, as once before. Slow readers ask for little once they have begun, so the bystander may not count as modest. We did not trace it.
- A query reads its snapshot before it queues, so the rule does not bound those reads: see [never-collapse](never-collapse.md#not-solved).

## How it works in 0.7.0

### Limits and the nodes' queues

| The class is | If | Long means | Because |
|---|---|---|---|
| **Strained** | It is overloaded, its debt is over 400 ms, or it runs more requests than the gateway answers in a second, with three allowed for chance | 50 to 250 ms | The excess must wait at the gateway, where it can be refused |
| Not strained | Otherwise | 800 ms in all | Nodes let short work pass, and waiting at the gateway would end no request sooner |

A class that has met no congestion lately lets a burst in at once. A query counts for its work, or for the time that its messages spend on their way if that is more. So where messages are slow, a whole flood cannot start before any queue is heard of.

Long queues may also come from a repair or from another program, and those must not choke the usual load. So a class that is not strained may always have the following in flight, whatever the limit and the queues.

- As much work as the gateway has lately answered in 800 ms.
- As much as gets done within its requests' timeout, if they number under a third of a second's answers. The few long charts of a burst thus wait on the nodes, and are not refused.

#### The nodes' queues

A limit learns only from queries that have ended, and always lets one run. But a flood's first queries take seconds to end, and with many gateways even one large query at each can be too much. So a gateway also looks ahead.

In each reply, a node says how long its queues are, and which classes fill them. A query of such a class waits at the gateway while the busiest nodes would hold it up for over 300 ms in all its rounds.
That bound doubles as the query waits, and shrinks if queries of its class have lately met longer queues than were reported. Meanwhile the gateway pings a few nodes to keep its view fresh, at most once a round trip. One slow node alone holds nothing back, since work avoids it.

In the same way, a large write is not read while the queue for parsing on its node is that long.
