# Offloading windows to an object store

Status: current.

## The problem

Three copies on SSD were two thirds of what the large fleet would cost, and a better encoding would save 6%. `docs/offload.md` has the rules as they are now.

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
- An open upload kept a restarted node from being ready, as any job does, and `--off` could fill the disks until writes were refused. We found those two by reading.

## Measured

`experiments/offload` prints the table of dashboards.

## Next steps

1. **A split rewrites offloaded history**, once in each half, by way of the nodes' disks. At petabytes that is weeks. The halves could share objects for good, if foreign series could leave the index while slices still have them.
2. **Coarse levels have three copies**, and are over a third of the bill for ten years. One copy would do, since they can be built again.
3. Objects are read back once, and only listed afterwards. A directory on a server that rots needs a scrub, and a way to mend an object from a backup.
4. A recall reads each object three times, once for each holder.
5. The delay begins again with each leader of group 0, so one of weeks may never end.
