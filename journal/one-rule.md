# One rule of admission

Status: current.

## The problem

Release 0.3.0 refused a request by predicting its wait. Each time the prediction was wrong it got an exemption: for bystanders, light queues, near turns, backlogs and lone writes. Writes had a second rule.
The exemptions made most of the worst cases. They kept a waiter for 3 s, and with five clients they let each of 48 gateways run several of the largest queries.

[load.md](../docs/load.md#admission) has the rule that replaced them, and [runs/overload.md](runs/overload.md) every run. [never-collapse](never-collapse.md) has the loops outside admission.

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
| **Under half of the most, times that client's share of all demand** | Both cases work |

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
| **Add half** | 89% |

Time in transit counts four times, so on starved machines quick requests made gateways rest. `crowd` then lost half of its throughput on three runs of twenty. A place now rests only after a request that really took over half a second.

A round used to count with its usual wait, passing over the worst third of its calls. So a few full disks went unnoticed, while they held every query for seconds. The longest waits now count too, beyond 300 ms.

## Writes

A flood of writes was parsed before the door saw it. That took the cores from storing, and the wait for them came on top of the door's. A large write whose body has come now gets its turn first.
With a core for each node, the p99 of its refusals had been over 1 s on four seeds of ten. It was then 847 to 868 ms on all.

## Resting on starved nodes

Nodes measured the kernel's queue and made excess work rest, for the sake of five nodes on two cores. We ran the check's overloads on ten seeds with it and without. Neither build passed any there, since both still had the fault above.
Apart from the flood of writes, another client's request was late or refused on about six seeds with it, and about six without. With a core each, six seeds passed with it and eight without. So it went, with the notion of excess.
On the last build we put it back once more: six seeds of ten passed with it, and nine without, on the same machines.

## Not solved

- **A flood's first wave is one or two queries for each gateway.** Where that is over 2 s of the whole cluster's work, the first answers take that long, and the p99 of a minute can pass 2 s.
  From disk it was 2.0, 2.4 and 3.9 s at 1.5, 3 and 10 times the capacity.
- In memory, two runs of three refused at a lower rate than 0.3.0. We did not separate the rule from the dearer warm charts of this release, or from noise.
- A request's body has its own short wait for memory, since its cost is not known when it needs that.
- A body that is compressed and long, or over 512 KiB, is still parsed before its turn. Such writes are refused while many have waited long for the cores.
