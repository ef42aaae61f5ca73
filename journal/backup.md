# Backups copy files, and restores adopt them
Status: current, but for its leases. [backup-catalogues](backup-catalogues.md) replaces those, [backup-prune](backup-prune.md) changes how a prune goes, and [restore-epochs](restore-epochs.md) how a restore ends.

**Problem.** The only backup was an export: one stream, decoded and encoded point by point. For 20 trillion points that is 7 days out and
19 back. Slice files never change, so a backup can be the files that the store lacks.

## What describes a snapshot

| Option | Verdict |
|---|---|
| A group's checkpoint | It encodes only the present, with log indexes, jobs and receipts that mean nothing in another cluster. Every change to the state would change the backup's format |
| Seal, then list the files | Writes go on, so some points are unsealed at any cut. It also fails just when disks are full |
| An image made from ordinary reads at a [pinned](pins.md) index | Chosen. It is right wherever charts are. Unsealed points become one more slice file |

The insides of the head and of the manifest were both replaced while this was built, and the image did not have to change.

## Two ways back

A file names series by their IDs in one group. So it can be adopted as it is only by a group that has the same devices and has not used
those IDs. Everything else is decoded and written as a client would: other numbers of groups, files with deleted or expired parts,
unsealed points, and a selector's points in a live cluster. The restored state then needs no tombstones, and any doubt in the fast way
falls back to the slow one, which overwrites nothing.

For 1.3 billion points, adopting took 7 to 10 CPU-seconds and writing 113. Changing an empty cluster's number of groups would have made the
fast way apply always. It was left out: Raft groups are made once, by `create`, and an empty disk must never make one again.

The first plan adopted a window in one entry, so that a backup's own interleaved files could not be taken for a clash. A window of the real
fleet is some 15 GB a group, which is too much to lose with a leader. Files now carry a mark that they were adopted, and steps are 128 MiB.

## Who runs it

The node that is asked, for as long as the command listens. A job in the control group would survive its node, but needs a table, a
cancellation and an owner. The store and the groups' adoption counters already say what is done, so the command just asks another node.

Each holder takes files from its own list until none is left, so a slow or busy node takes fewer. In a restore one holder reads the
store and the others pull from it. All three reading the store would be simpler, but triples the traffic of the one shared link.

## Pruning

A running backup counts on objects that no catalogue lists. Publishing its list first does not help, as a sweep may have read the lists
already. So the two exclude each other by leases in the store, which needs no conditional write.

That left a gap: a sweep frozen for two minutes between renewing its lease and deleting took files from a backup begun since.

| Option | Verdict |
|---|---|
| A delete that the store fences | Neither a directory nor every S3 store has one |
| The sweep lists its keys first, and a backup takes the next free name for a listed one | Once the list has gone the first name is used again, and a repeated `DELETE` that was held up can still strike it |
| The same lists, and a random number in each key | Chosen. No clock matters. An image names each file's number, and an unchanged group still uploads nothing |

Random names lost something that we had not planned for: storing a missing file again used to mend the older backups. `--recheck` now takes the
names that they list.

The same gap had a mirror. A backup stored its catalogue, renewed its lease, and took the catalogue back if that failed. One that was frozen past its
lease just before, and killed just after, left a catalogue whose files had been swept, and `--keep` counted it.

| Option | Verdict |
|---|---|
| `list` and `prune` check that a backup's objects are there | They would read every image, and a sweep under way can still take the objects afterwards |
| A mark of "unfinished" that the backup deletes | A repeated `PUT` of the mark that was held up hides a backup which has reported success |
| A draft of the catalogue, which sweeps spare; then the renewal; then the catalogue | Chosen. A catalogue is whole whenever it arrives, so none is taken back |

The draft of a killed backup holds its objects until the prune's own rule would drop it. The prune then leaves a mark, since the catalogue may still come.

## Speed

Two mistakes made an idle node crawl at the busy rate, 36 MiB/s. It counted background reads of the disk as queries. And it kept itself busy for
as long as any transfer was waiting, which with eight was for ever. Now, on one node and one shared disk, against eight `dd` of the same files in turn:

| MiB/s, three runs | Shardline | `dd` |
|---|---|---|
| Backup | 508, 606, 468 | 612, 567, 620 |
| Restore | 494, 544, 559 | 531, 618, 549 |

Beside 40 dashboards a second on cached data, a backup moved 30 MiB/s, and p99 was 44, 32 and 30 ms, against 60, 38 and 27 ms without it.
The directory had 3 MiB of its 2 GiB in the page cache afterwards.

Uploads to SeaweedFS first ran at 100 MiB/s, against 680 for a restore. We suspected signing, but the cause was the measurement: for 15 s after it
starts, SeaweedFS makes no second volume, and uploads wait. Its first 400 MiB took 15 to 18 s, and each later 400 MiB one or two. With the server warm,
and files of 2 MiB, on a machine with a load of 55 to 85:

| MiB/s, three runs in turn | First series | Second series |
|---|---|---|
| 8 uploads at once | 202, 273, 343 | 305, 356, 417 |
| 8, with no signature on the body | 292, 315, 444 | |
| 16, which we chose | | 471, 417, 512 |
| 32 | 286, 323, 427 | 493, 487, 500 |
| 8, to a directory | 411, 393, 424 | 448, 436, 388 |

The body is signed only over plain HTTP, for 1.4 CPU-seconds a GiB against 0.4. That stays, since nothing else checks those bytes on their way.

A time limit for each file, by its size, would fail every upload once yielding made it slow enough. Transfers now end only when they stall.

At the 1.8 bytes a point measured here, 20 trillion points are 36 TB. On 100 nodes that each move 100 MB/s, that comes to an hour for a first backup,
three hours at the busy rate, and three for a restore, which writes three copies. The store must then take 10 GB/s.
