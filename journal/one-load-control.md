# One load control

## The problem

Release 0.2.0 had about 29 mechanisms and 100 constants for load: eight ways to tell whether a node lives, seven windows that counted queries and not
their cost, two write gates on the real clock. It knew nothing of disks, took outages for overloads, and a 256 MiB node reached 500 MiB.
[load.md](../docs/load.md) has what replaced it. This supersedes the designs in overload-control.md, write-overload.md and hedging-and-admission.md.

## Options

| For the limit | Verdict |
|---|---|
| A rate, from a token bucket | Not built. Waits are then exactly predictable and outages hold nothing, but nothing clocks it: a flood's first seconds are unbounded |
| Refusing at the workers, oldest query first | Not built. On starved machines the queue is the kernel's, and no worker sees it |
| Refusing after a fixed wait, as CoDel does | Not built. Every refused write would have been parsed |
| **Work in flight, sized by the queues that requests meet** | Chosen. One size serves all classes, which are sizes of cost and not kinds of query |

## What the simulation found

It got cores that take time, shared by any number of nodes. Each line was a failing run.

| Symptom | Cause | Change |
|---|---|---|
| 83% of capacity through 6 gateways | Backlogs were told in planned work, so all tasks went to whichever node looked idle | Workers measure their pace: 94% |
| A small chart took 280 to 325 ms beside a flood | It queued behind a long turn once for each of its chunks. A spare place, offered only on arrival, made it worse | The spare place is offered after 2 ms: 47 ms |
| 300 gateways on 12 cores timed out | A first call to a node passed its queueing for distance, and time on a starved core passed for cost, which opened more classes | The farthest distance grows slowly; no cost rises while machines are starved |
| Charts of unsealed points were refused in a flood of disk reads | One ratio of reads to work for all queries | Disk time is remembered for each kind |
| Refusals took up to 1.1 s on real nodes | Waiters left at the limit. A limit of 0.7 s refused 25 of a burst of 700 that fits | The decision falls at two thirds of the limit |
| Writes piled up at one leader | Quick writes to the others kept making room | A flow stops while the running writes are old. The slowest answer fell from 2.0-2.8 s to 1.5-1.8 s |

We changed the controller three times for write latencies of 4 s that were the model's own: it charged a bundle's parts to one core in turn, and probes by their bytes.

Refusing writes only on arrival, once their queue had stood for 0.4 s, passed the simulation. On real nodes the p99 of answers and refusals rose to 5 s, so we dropped it.

At three times the capacity, 6 gateways now answer 93 to 99% of it, with or without a paused node, and 300 on 16 cores about 90%. The p99 of refusals is 0.5 to 0.8 s.

## Writes have their own rule of refusal

Judged as queries are, at every look and by the running requests' age, writes fell behind 0.2.0: a stall of 700 ms at half load cost 503s, and at three times
the capacity four refusals in ten came after a wait. A stall and a jam look alike until one of them ends. So nothing is refused until a write has waited 750 ms.
Then 749 refusals come after a wait and 8,843 on arrival, and none in the stall. What to do with those that are in the queue by then took four tries, on the simulated flood:

| A write that has waited 750 ms stays if | Slowest answer |
|---|---|
| its turn is 500 ms off, at the pace at which the queue has shrunk | 2.5 to 7.4 s: refusals passed for progress |
| the same, at the pace at which writes have started | 2.2 to 5.1 s: the limit falls just then |
| it is 333 ms off, by that pace and by the running writes' age | 2.0 to 3.4 s |
| **the same, and nobody is being refused** | 1.5 to 2.5 s |

Judging again from 500 ms on, in a flood, made a quarter of the refusals late.

With a node paused, another client's small write took over 1 s on some seeds. It was no refusal: it spent up to 1.2 s behind the flood's pile at the busiest leader,
and up to 0.7 s at the door, stopped by the age of the flood's writes. A flood now stops at 8 running writes of 200 ms, not 16 of 300, and a flow with fewer than 4 is not stopped.
Turns at the leader would be the cure, but the simulation charges a write's whole cost in one place, so a gate there would have looked better than it is.

Once parsing took turns on the cores, a gateway that was short of them had a queue before the door, which nothing bounded. With 2,700 writes of 12,000 points a second
through one gateway of one core, on a busy host, the p99 of refusals was 1.9 to 7.4 s. Large writes are now also refused on arrival while that queue is old. At 150 or 300 ms, the
rush after a stall of 700 ms met 503s again. At 750 ms it meets none, and the p99 of refusals was 0.05 and 1.2 s in two runs.

## Memory

Three nodes of 256 MiB with every share full. Single runs on a busy machine; the highest node's peak.

| | MiB |
|---|---|
| Fixed shares | 405 |
| Queries and writes follow the live heap; smaller pages for exports; listings carry bare names; a smaller pool | 321 |
| One listing at a time on a worker; a lower limit for the collector | 275 to 309 |
| The store's share is of what is left after 96 MiB | 288 |
| Nothing large starts while the collector is behind | 238; 252 on a quiet machine |

We expected the live heap to be enough. But the heap is mostly bytes without pointers, so allocating goroutines are hardly slowed, and it grew by 80 MB within one collection of 111 ms.

## A reopened cluster

0.2.0 once refused 306 charts just after a start. We could not make it refuse again, but with 30 days of 4 turbines out of the page cache its p99 was 0.8 to 0.9 s
and its slowest chart 2.2 s, against 52 ms on a warm week. It held a core through each page fault, so other queries' waits for the disk reached the windows as a queue for cores.
That is the likely cause. With reads that hold no core, the same start has a p99 of 0.14 s.

## Not solved

- Beside the `huge` flood on two shared cores, another client's requests still pass 1 s now and then. Encoding JSON takes no turn on a core, and no query's queueing includes it.
- Leaders do not take turns over writes, so a flood of writes delays charts at each hop.
- With the host four times oversubscribed, the history check got `overloaded` by the hundred during faults. One cause is mended: queries for a lost file kept their
  shares while each holder in turn looked for it (756 refusals in `missing-slices`, then 3 and 67 in two runs on a busy host).
- Where one request for each gateway is several seconds of the whole cluster's work, a flood's first wave times out. Refusing on the workers' backlog by class might mend that.
- There are 25 parameters, not 20, and the controller keeps a few small ratios beside its code.
