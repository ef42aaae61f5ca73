# One load control
Status: replaced by [one-rule](one-rule.md), as to who is refused. Its limits by cost, its liveness and its shares of memory still stand.

## The problem

Release 0.2.0 had about 29 mechanisms and 100 constants for load: eight ways to tell whether a node lives, seven windows that counted queries and not
their cost, two write gates on the real clock. It knew nothing of disks, took outages for overloads, and a 256 MiB node reached 500 MiB.
[load.md](../docs/internals/load.md) has what replaced it. This supersedes the designs in overload-control.md, write-overload.md and hedging-and-admission.md.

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
That was not the whole cause: see [memory-limit](memory-limit.md).

## A reopened cluster

0.2.0 once refused 306 charts just after a start. We could not make it refuse again, but with 30 days of 4 turbines out of the page cache its p99 was 0.8 to 0.9 s
and its slowest chart 2.2 s, against 52 ms on a warm week. It held a core through each page fault, so other queries' waits for the disk reached the windows as a queue for cores.
That is the likely cause. With reads that hold no core, the same start has a p99 of 0.14 s.

## What the history check found

Five nodes on two cores of a virtual machine. The faults passed on three seeds, and the overloads on none. We logged each limiter four times a second.

| Symptom | Cause | Change |
|---|---|---|
| `huge` held another client's dashboard for 1.0 to 1.4 s | We had suspected JSON, which was 11% of the profile. Exports were 46%: each page passed for a small request, so 15 ran at once on each gateway | Exports get a class of their own. Still 1.0 to 1.25 s: one step meets one short queue, so none ever seemed congested |
| | | They rest after a step that waited, and JSON is encoded in turns: 0.3 to 0.8 s, but exports then outlasted their clients' 20 s |
| | | A client that is being refused begins no more of them: 0.4 to 0.9 s, and all end |
| Refusals took 3 s | A queue for memory was predicted to be near its turn, as nothing of its class was running | At the last moment a waiter also goes by how its queue has moved |
| `write-flood` began with 2.5 s for everyone | The door opened to 82 large writes on each gateway, and hears of a queue only when a write ends | It opens to a fifth of that |
| Later, dashboards took 1.1 to 3 s | Each group applies in its own goroutine, so writes kept every thread busy | Large entries and parsing take turns on the cores. The slowest chart fell from 0.7-1.3 s to 0.4-0.9 s |
| | A write's first 150 ms never counted as queueing | On starved machines they do, for large writes. Letting the limit fall to one write, with rests, lost half of the throughput in 3 floods of 12, so it stops at three |
| Small writes were refused in 1 ms | After a client's bulk part had waited, all its writes were guessed to be as large | The guess needs both lengths |
| `missing-slices` refused 778 charts on a busy host | A quarter of the CPU went to fetches of lost files. Each made and removed a file for each holder, and readers tried one after another | No file is made before the first byte, and readers share a failure |
| A node of 256 MiB reached 241, 255 and 260 | What is allocated while a collection runs | The heap leaves 68 MiB, not 56. With 72 we saw 228 to 243 in five runs, and a tenth to a fifth fewer answers |

One `override` did not settle in 3 minutes on a busy host. Its files were still moving, one at a time to each node. On quiet machines it takes 44 to 64 s.

## Not solved

- About one seed in a hundred of the simulated flood of disk reads holds another client's chart for over its 100 ms.
- After these changes, two whole checks of four passed. The check's 1 s for other clients has little margin. Its own large writes, which race each other, sometimes take 1.1 to 1.3 s in an overload. Where the host takes
  a tenth of a virtual machine's time, several rules fail.
- `backfill` twice caused elections, when whole nodes were silent. We did not find why.
- Floods of writes that follow each other store less than the capacity, probably because seals and merges come after the 3 s in which that is measured.
- Repair copies small files one at a time.
- Where one request for each gateway is several seconds of the whole cluster's work, a flood's first wave times out. Refusing on the workers' backlog by class might mend that.
- There are about 30 parameters, not 20, and the controller keeps a few small ratios beside its code.
