# Staying within `--memory`
Status: current.

## The problem

No node may pass `--memory`, even with every share full. After [the shares were made to follow the heap](one-load-control.md#memory), a node of 256 MiB still reached 277.
The load has three nodes with their index three quarters full, and 51 connections that send small and large writes, charts, look-ups and exports for 45 s.
All figures are the highest node's anonymous memory, on 24 cores that other work kept at a load average of 50 to 165.

## The cause

We had blamed what is allocated during one collection, and had answered by lowering the heap's limit. Then we sampled the runtime's metrics every 3 ms. At every peak its
limiter of the collector's CPU time was on. Near the limit collections follow each other, and once the runtime reckons that they take half of the processors, it
stops making goroutines assist, and stops returning free pages. A busy machine gets there soon. So the limit fails just when it is needed.

| Option | Outcome |
|---|---|
| A lower limit for the heap | Tried before: 228 to 243 MiB with 72 left free, for a tenth to a fifth fewer answers. It moves the peak but does not bound it |
| Admit nothing large while the collector is behind | Tried before: 238 and 252. Work that is already in, and work that other nodes send, goes on allocating |
| **A brake** | Chosen. Past a line just over the heap's limit, no turn on a core begins until one collection has ended and its pages are returned |

The brake sits where turns are taken, so it covers queries, encoding, parsing and the applying of large writes. Building files and large duplicate checks call it themselves.
Heartbeats and small writes take no turn, and never wait for it. The line is 8 MiB over the heap's limit on the smallest node. On larger ones the step is nearly a sixteenth of `--memory`, since a collection
that is merely late would otherwise bring it on, and there it lasts longer.

In alternating runs, the build before reached 281, 256 and 223 MiB, and one with the brake 204, 222 and 209. The three pairs stored 2,479 and 3,376, 2,842 and 2,024, and 1,034 and 1,778 small writes: noise.
They answered 301 and 196, 299 and 128, and 148 and 179 charts, so the limit probably costs some charts in a flood.

## What was in no share

A brake only removes garbage. Heap profiles at the peaks, under a wider load with bulk writes, remote write, aggregates, InfluxQL, deletes and backups, showed live memory that nothing counted.

| Memory | Change |
|---|---|
| Listings: a worker held a view of every series of a group, long names were priced as short ones, and an answer being sent was free | Groups are visited in pieces, names are priced by their bytes, and the permit lasts until the answer is sent. So it does for the rows of a `SHOW` |
| Tombstones keep a delete's unsealed points for earlier snapshots, unpacked: 155 MB on a node of 512 MiB | They have a share. A long head is sealed first, and past the share deletes get 503 |
| Receipts: 1,000 small writes a second took an empty node of 256 MiB to 231 | The leader logs that the oldest go. A repeated write that needed its receipt gets 503, and not a wrong count of replays. The node now peaks at 182, at 2,450 writes a second |
| The duplicate check of a bulk part that is sent again: over 100 bytes a point | Rounds of 32,768 times, and one large check at a time |
| A read at a snapshot from before a seal brought back the points of all its series at once | A few at a time |
| A tier's detail that was turned down kept its points: 20 MB for one page of a flat run | They are dropped |
| A request may pass its share when it is nearly alone, and one of each share could do so at once | It starts only if the heap has room for it |
| Plans that end as over budget | The next request like it reserves that much |
| Free buffers | Dropped when the brake goes on |

## A heap that stays full

What is live may never go, so nothing may wait for that. The brake lasts for one collection, whatever that frees, and then allows another step. To see whether that was enough, we loaded 600,000 series
at 2 GiB and reopened the cluster at 256 MiB, with about 248 MiB in use.

It was not: the rule that a request needs room in the heap had no floor. Now the least quarter of each share waits only for the brake.

| | Without the floor | With it |
|---|---|---|
| One point, one series' chart, a seal, a delete | Done | Done |
| Writes of 5,000 and 100,000 points | 503 for good | 0.05 to 0.6 s |
| 200 series of 1,500 points | 503 for good | 0.1 to 0.7 s |
| An export | No answer in 20 s, at the head of the queue | 2.4 s |
| 200 series of 3,000 points | 503 | 503, the first after 3 s |

Such a node takes up to 300 MiB, as its index alone fills the limit. A write's wait for memory also began anew with each collection. It now outwaits only one.

## Results

| Load | `--memory` | Peak, MiB | Brake on |
|---|---|---|---|
| Every share full | 256 MiB | 203, 202, 205, 210, 201, 207, 201, 196, 203, 202, 196, 193, 191 | 9 to 12 s of 45, in two more runs |
| | 512 MiB | 418, 415, 419, 411, 417, 411, 411, 397 | Not measured |
| The same with all nodes on two cores | 256 MiB | 193, 191 | Up to 0.3 s |
| The wider load | 256 MiB | 213, 224, 207, 203 | Not measured |
| | 512 MiB | 410, 404, 425 | Up to 1.2 s |
| | 1 GiB | 832 | Under 0.1 s |
| `bench`: a bulk load, and then 10, 50 or 20 dashboards a second beside live writes | 256 MiB, 512 MiB, 1 GiB | 177, 398, 600 | Never |
| `bench`: 1,500 turbines post 112,000 points a second, beside 10 dashboards a second | 512 MiB | 142 | Never |

## Not solved

- The limit rests on measurement and slack, not on a proof: steps that are under way go on allocating while the brake is on. None of these runs had a quiet machine.
- Under the wider load, exports of 185,000 series and more were broken off, as they were before the brake. In the run that we traced, each was a listing of names that ran out of the export's `timeout`.
  A node under 1 GiB lists one group at a time, and a flood of look-ups was queueing for that.

## How it works in 0.7.0

### The small shares

| For | Share of `--memory` | When it is used up |
|---|---|---|
| What deletes keep for earlier snapshots | Under 1/8, out of the index's share | Deletes get 503 for a minute or so. |
| How far each recent delete has come | About 1/16 | The oldest is forgotten. If that delete was cut short, repeating it gets 400. |
| The IDs of deletes | Up to about 10 MB | The oldest are forgotten. |
| The outcomes of the last minute's writes, in case a gateway must ask again | Under 1/16 | The oldest are forgotten. A write whose outcome is then needed gets 503. |

### Ceilings, meters, and slow senders and readers

A quarter of each ceiling, and half of the [line's](../docs/internals/writes.md), can be used in a full heap too. Once about 85% of `--memory` is live, that quarter no longer fits. The node then takes only very small requests, and says why in its log and in the 503 that the others get.

A node that starts with a `--memory` too small for its index exits as soon as the groups that it has read fill the heap's limit. Its message names the flag, and its data is unharmed. A node that has caught up never stops for this reason.
Backups, exports and large aggregates hold lists of runs, so they need more memory the longer the history is.

One client may hold half of the memory for queries, and half of that for bodies. All clients at one address may hold three quarters while another address is asking. Very small requests may pass both limits a little.

**The meter.** Every route gives each request a **meter**, on which it draws before it builds anything large: its parameters, a table's columns, boards, tokens or the audit trail. The first 32 KiB are free, so a plain chart never waits for it. The rest is memory for bodies, and is given back once the answer is encoded.
What a query reads, with its patterns and its [strings](series-types.md#memory-and-time-for-strings), is memory for queries, which its permit holds.

A route also states its time. A query has its own `timeout`, from which each second of parsing is taken off.

**Slow senders.** A request's body takes memory as it arrives. If none is free, it waits by the rule of [admission](../docs/internals/load.md#admission), and slow senders are cut off if it can use their memory. A client that has used up its half therefore cuts off nobody else.
A write's waits for memory and for its turn count toward one deadline.

**Slow readers.** An answer whose reader is slow moves to a file, and gives back all its memory but the 64 KiB that are being sent. One client may have half of each of these limits.

| Held for slow readers | Limit |
|---|---|
| The bytes that are being sent | A tenth of `--memory` |
| The files' bytes | 4 GiB, and half of what the disk can take before backfill stops |

Each file also counts as a connection, and none is opened once too many of those are at work. An answer that cannot move keeps its memory for as long as the network takes 32 KiB of it every 5 s. TCP reopens a full window in larger steps, so a reader may need more than that pace.
