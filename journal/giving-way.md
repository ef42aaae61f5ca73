# Excess work gives way
Status: replaced by [one-rule](one-rule.md). Work no longer rests on starved nodes.

## The problem

The history check puts five nodes on two cores, floods them, and allows another client 1 s. After [one-load-control](one-load-control.md) it still broke that rule:
at `e6b59c6`, `backfill` held a request for 1.34 s on seed 1 and 2.6 s on seed 3.

Each node shared out its own cores fairly, but five nodes each believed that they had two. So the queue was the kernel's, about 18 threads long. A request waited there at
each of its hops, and a garbage collection waited there for each thread in turn.

## The options

Every figure is from 10 s overloads on two cores of a shared machine. Runs of one build differ by a factor of two, so only large differences mean anything.

| Option | Result |
|---|---|
| Shorter time slices from the kernel, 0.1 and 0.5 ms | Dashboards took up to 1.5 and 1.8 s in `write-flood`. Dropped |
| A low priority for excess work | Not built. Its threads would be set aside while others wait for their locks |
| **A node measures the kernel's queue, and work that is in no hurry rests** | The other client's median dashboard fell from 281 to 143 ms in `flood`, and from 457 to 294 in `abandoned` |

A node measures by yielding its thread, and takes off the time that its own threads used meanwhile. So a node that has its cores never rests. Excess requests rest together, after 2 ms
of work on each core, since a rest for each step spends the cores on switching threads. Seals, merges and the building of tiers rest too.

A write has no place to rest once it is in the log. So on a starved node each client's large writes pass a gateway one at a time.

**Parsing has turns of its own.** Parsing and applying shared one class. So a client's write was parsed behind a flood's, and an entry that others waited for in the log was applied behind both.
Parsing is now fair between clients, and applying is a class apart.

**Subnormal numbers.** `strconv.ParseFloat` takes about 25 µs for one, a thousand times the usual, and the check's own writes are full of `5e-324`. They now go through `big.Rat`.

## How long to rest

A crowd has no client with too many requests, so at first nothing in it was excess, and one small write took 1.008 s. We then counted a crowd's large requests too.
The answers are as a share of the capacity, of which the check asks half.

| `crowd` and `crowd-and-pause` | Floods | Answered | Slowest write of the other client |
|---|---|---|---|
| A crowd is not excess | 6 | 90 to 178% | 775 ms |
| Rests of 8 times the kernel's queue | 6 | 59 to 133% | 433 ms |
| **3 times** | 6 | 75 to 101% | 261 ms |
| Once | 6 | 84 to 108% | 373 ms |

Shares pass 100% where the 3 s that measure the capacity were slow. Seals and merges keep the factor of 8.

A crowd first counted as soon as three clients were waiting. That would also slow a burst that fits, and it took the simulated 300 gateways just under their 85%. It now counts once two clients have been refused.

**The price.** A benchmark is one client, so its dashboards are excess wherever nodes share cores. With six nodes on 8 cores, 700 users, a burst and a paused node, the p99 was 212, 140 and 152 ms
with rests of 8 times, and 156, 107 and 88 with none. We did not measure it again with 3.

## A chart in memory waited for the disk

In 300 seeds of the simulated floods, 7 held a chart of unsealed points for 105 to 160 ms beside a flood of disk reads. We had put that down to chance. But every task needed one of a worker's places,
which exist to bound the tasks that are parked, and the flood's first requests are of the smallest class too. A scripted burst made it 4.7 s. A task that reads no file now needs no place.

## A light queue that took 2 s

Twice the p99 of `write-flood`'s answers was about 2 s, which is the limit. The slow ones were 16 and 19 writes at the flood's start, each a little slower than the last. A class with under 100 ms of work is never refused,
and that is 16 of these writes. But on a starved node they run one at a time, for 150 ms each. A write that runs alone and has four of its own client's before it now loses that exemption. In the next four floods the p99 was 0.5 to 0.8 s.

## Every run of all nine overloads

| Build | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `4e2b223`: rests of 8, and the memory brake | Kept | 3 elections in `backfill` | Kept |
| With crowds and tiers | Kept | Kept | Kept |
| With rests of 3, and [bracing](stalls-and-elections.md) | Kept | A write of 1.004 s in `flood-and-kill` | Not run |
| `90f2023`: bracing only for large parts | An election in `slow-readers`, and its hand-back | Kept | Kept |
| `93a9fad`: no light queue | Kept | Kept | Not finished |

Three more runs of `90f2023` had only the floods of writes and the two with a failed node. One broke a rule, with the 2.03 s above.

The check's faults ran three times, with everything on four cores. The third build kept every rule on seeds 1 and 2. On seed 3, `90f2023` refused one write as `overloaded`, 1 ms after `kill-three` had ended.

That write was refused on arrival, within 9 ms, which happens only when others have queued for most of their patience. So what the outage had held up passed for a flood. For 2 s after a request
that a fault held up for over a second, a gateway now refuses only clients that were flooding already. One node's failure holds requests for less than that, so floods beside it are refused as before.
We first did this for writes alone, and the next check had 104 reads refused in the second after a split healed.

**The memory for arriving requests knew nothing of clients.** In one `backfill`, the other client's write was refused after 231 ms because that memory was full. A client that holds under a quarter of it now waits
up to 300 ms, and meanwhile a client that holds over half gets no more.

## Not solved

- There is little slack. Outside crowds, another client's slowest request is usually 0.3 to 0.6 s. Its large writes took up to 0.84 s in `backfill`, and 0.94 s in `crowd-and-pause`.
- On starved nodes a flood of dashboards is answered at about 75 to 90% of the capacity.
- Of 1,800 simulated floods, 5 fail, all with a paused node. In three a flood of writes holds another client for 1.0 to 1.3 s, probably at a leader, where the simulation gives writes no turns.
  In two a chart takes 102 and 105 ms, where the test allows 100.
- 300 simulated gateways on 16 cores answer 86% of the capacity on the test's seed, and 82 to 88% on three others. On one of those the p99 of refusals is 3 s. The cores are fully busy, and without rests it is 84%.
