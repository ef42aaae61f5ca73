# A slow cluster is not always an overloaded one
Status: current.

## The problem

A cluster must grow from 3 nodes to 100 with no failed request. Its three gateways each took 8 writes and 3 dashboards a second, and refused some of both. [The runs](runs/growth-0.4.0.md) have the counts.

A gateway learns of a queue of writes only from their time. While 97 nodes joined on the same host, writes took 1 to 1.8 s, so the limit fell to a few of them. But 8 a second that take 1.2 s need 10 in flight.
The rest were refused, which made no write quicker. Such a gateway normally uses a twentieth of its core.

## Options for writes

We built only the last.

| Option | Why not |
|---|---|
| Wait longer before refusing | A few in flight for 1.2 s each still store less than comes, so the refusals only come later |
| Always let in a tenth of the gateway's cores | The door's own test floods a slow disk at 18% of the cores, so there is little between a trickle and a flood |
| Always allow a second or two of the recent throughput in flight | In a real overload the throughput is the capacity, so every write would wait that long |
| **Let the usual rate pass the limit** | |

The usual rate is a mean over 10 s of the work that started with no long wait. A backfill that keeps the door full therefore has none. Writes pass the limit at 1.5 times that rate, until 2 s of it are in flight, and a refusal clears it.

| In simulated time | Without | With |
|---|---|---|
| 8 writes a second take 1.5 s each for 30 s: refused, of 250 | 187 | 0 |
| Six nodes and 20 writes a second, with every message 100 ms late for 10 s: refused, of about 200, on two seeds | 149, 158 | 0, 0 |

**The price** is paid by a load that creeps just past the capacity. It queues in the cluster for up to 2 s, once, before refusals begin. A flood of three times the capacity still queues for under 1 s. `TestAnExcessAfterAHabitIsShed` holds both.
Writes that take over about 2 s are still refused.

## The same rule lost for queries

`experiments/machines/habit-for-queries.patch` gives each limiter one habit for all its classes. In `TestFloodFromDiskMakesNoWorkDearer` the flood follows a load near the capacity. Its p99 rose from 1.7 s to 4.2 s with 2 s in flight, and to 2.6 s with 0.5 s.

The queries had another cause anyway. A gateway holds a query back while the busiest nodes have long queues, and counts four times the delay of each one's latest answer. One hiccup delays all the calls of a wide query,
reports count for 2 s, and pings renew only eight in 100 ms. We logged a queue of 675 ms from three idle nodes, whose answers had been up to 105 ms late over 400 ms before. We did not catch a refusal with that logging on, so the link is inferred.

A delay is now forgotten after 200 ms, as it already was for choosing nodes. That test's p99 went from 1.66 to 1.47 s, and that of 300 gateways at three times their capacity from 2.05 to 2.26 s.
