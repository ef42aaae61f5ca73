# Offloading windows to an object store

Status: current.

## The problem

Three copies on SSD were two thirds of what the large fleet would cost, and a better encoding would save 6%. `docs/internals/offloading.md` has the rules as they are now.

## Where an offloaded slice is read

| Option | Verdict |
|---|---|
| Fetch whole slices to the holders' disks, as for a repair | No new reader. But an hour of 200 series would move a week of them: about 270 MB in place of 12 |
| Let the gateway read the store | One hop fewer, but each gateway would cache the same bytes, and sample every series itself |
| **Keep the holders, as the nodes that read and cache** | Chosen. Plans, pieces, probes and merges are as they were, and a move is one entry with no copying |

## Wrong bytes

A slice's own checksums would pass sound bytes of another slice, and they fail deep in a reader, where trying again is awkward. So an object is the slice in blocks, each with a checksum that is seeded with its slice and place, for 0.05% more bytes.
The same checksum makes the cache trivial: one file, written as a ring, never synced, and read with no lock. Its price is that an object is no plain slice, so a backup cannot be a copy within the server.

We also thought of a cache with no index, where a block's hash is its place. It would outlast a restart, but it is a sparse file of full size, and it evicts at random. Not built.

## Who deletes

| Option | Verdict |
|---|---|
| Each group deletes its own, and a child gets copies within the server | A split would copy all of history, and a directory has no such call |
| Each group logs its dead objects, with counts of references between groups | Needs an entry in two logs for each shared slice, and still a listing, for uploads that were never logged |
| **One sweeper lists, and asks every group's log** | Chosen. It keeps no state. Splits and moved devices need no rule, and the listing also shows lost objects |

A token alone protects only whoever renews it first, and a copy for a trial may well be that. Even where the original wins, its deletes take the copy's points. So a cluster that is not the owner says so once, and then nobody deletes. A wrong guess thus costs space and an operator's command.
The token is renewed at both ends of the delay, and never by a timer, so an idle cluster adds no entry to the ledger.

We did not store credentials in the topology, which every node saves and sends. So S3 needs them on the nodes.

## What the tests found

- **A slow store refused recent charts.** Queries that waited for it kept their places in the gateway's limiter. They now have one of their own.
- **Failed reads made healthy nodes look bad**, since the scatter shuns a node that refuses a task. Ending that showed that an error named all offloaded ranges only by the luck of timing.
- **No copy went while offloading went on.** We first had an upload count as a dropped slice, which holds back all deletes until the heir's copy is renewed. A steady stream of uploads starved those. Each slice now waits only for a copy that has its own entry.
- **A node crashed if it was asked for an offloaded slice while it opened.** Four of about a thousand seeds showed that.
- An open upload kept a restarted node from being ready, as any job does, and `--off` could fill the disks until writes were refused. We found those two by reading.

## Measured

`experiments/offload`, with 200 series, and MinIO behind a proxy that adds 30 ms to each request and 300 ms to one in a hundred. Three nodes, MinIO, the proxy and the client shared **three cores** of a busy host, so the times are mostly CPU.
Nothing of the store was cached. Each class ran 3 to 10 times, so "slowest" stands in for the p99. A few lines of each dashboard were held to the reference, and all were exact.

| `scada`, 35 days | Median | Slowest | Target | Requests | MB |
|---|---|---|---|---|---|
| An hour, by any method | 470 to 600 ms | 680 ms | 1 s | 440 to 460 | 12 |
| A day, by any method | 580 to 720 ms | 760 ms | 1 s | 480 to 490 | 40 |
| 7 days on the grid | 150 to 180 ms | 220 ms | 300 ms | 17 | 2 |
| 30 days on the grid, `lttb-time` | 45 ms | 50 ms | 300 ms | 0 | 0 |
| 30 days on the grid, `m4` | 210 ms | **400 ms** | 300 ms | 45 | 6 |
| 7 days by `lttb` | 1.9 s | 2.0 s | 3 s | 1,400 | 185 |
| 30 days by `lttb` | 3.0 s | **3.4 s** | 3 s | 2,400 | 259 |

The nodes' files went from 4,685 MB to 239, which is 5%, and the store took 1,345. Warm dashboards of the last day had a median of 13.9 ms before and 14.5 after, and a p99 of 25 and 26 ms, in one run.

| `uneven` thinned to a point every 100 s to 10 hours, 10 years | Median | Slowest | Target | Requests | MB |
|---|---|---|---|---|---|
| 7 days on the grid | 130 ms | 130 ms | 300 ms | 24 | 1 |
| 90 days on the grid | 230 to 360 ms | **410 ms** | 300 ms | 145 | 7 |
| A year on the grid | 610 to 640 ms | **840 ms** | 300 ms | 640 | 26 |
| 10 years on the grid | **Over the budget**, at 76 MiB | | 300 ms | | |
| A year by `lttb` | 960 ms | 1.0 s | 3 s | 670 | 27 |

| `scada` thinned to one point in 40, 378 days | Median | Slowest | Target | Requests | MB |
|---|---|---|---|---|---|
| 90 days on the grid | 290 to 340 ms | **1.1 s** | 300 ms | 160 to 240 | 42 |
| A year on the grid | 1.7 to 3.4 s | **4.3 s** | 300 ms | 1,400 to 2,100 | 550 to 600 |
| 90 days by `lttb` | 530 ms | 560 ms | 3 s | 140 | 109 |
| A year by `lttb` | 4.5 s | **4.8 s** | 3 s | 3,800 | 995 |

Sparse series miss both aims: the nodes kept **28%** and **25%**, since their levels are large beside their points. We take it that the sparsest have no levels, so that the grid reads their slices.
The year's dashboards read more than the 418 MB that the store has, so some bytes came more than once. We did not find out why. Dense history of over 35 days, and a quiet machine, are not measured.

## Next steps

[almanacs](almanacs.md) and [preloading](preloading.md) have since taken up those misses. These are left:

1. **A split rewrites offloaded history**, once in each half, by way of the nodes' disks. At petabytes that is weeks. The halves could share objects for good, if foreign series could leave the index while slices still have them.
2. **Coarse levels have three copies**, and are over a third of the bill for ten years. One copy would do, since they can be built again.
3. Objects are read back once, and only listed afterwards. A directory on a server that rots needs a scrub, and a way to mend an object from a backup.
4. A recall reads each object three times, once for each holder.
5. The delay begins again with each leader of group 0, so one of weeks may never end.

## How it works in 0.7.0

### Lanes of their own

Whatever waits for a store holds nothing that live work needs. Late writes, merges, purges, recalls and side files of offloaded slices have their own lanes and turns.
A delete counts its offloaded points first, and only then takes its slots and plans again. The slots that live work shares are `sched.Slots`, and the `checked` build panics if their holder reads a store.
