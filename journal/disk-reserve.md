# A reserve on each disk
Status: current.

**Problem.** A write that met a full disk closed its node, and only an open node deletes files. Three full disks stayed full and
closed after all their data had expired.

Refusing writes at a fixed amount of free space is not enough, as a node goes on growing after its last write: heads become files,
merges keep their inputs for 65 s, and a checkpoint lies beside the one before it. So the line moves with the heads and the largest
checkpoints, and each new file asks for its room by its use. Backfill stops first, then writes and merges, and seals last. Once writes
are refused, merges may dig deeper again, since they are how deleted points leave the disk.

| Question | Options | Chosen |
|---|---|---|
| Whose disk stops a group's writes? | Any member's; the leader's; a majority's | A majority's. One full disk is then no worse than one dead node. With the others, one machine's log files could stop the cluster |
| How does a leader learn of other disks? | On Raft's pulses; on control heartbeats; by reports | Reports from a short node. Pulses miss holders that are not members, and heartbeats take over a second, in which a small disk fills |
| What if something else fills the disk? | Wait for the operator; a ballast file | 4 MiB of ballast, and a checkpoint that finds no room is put off and no longer closes the node |

The log frees room a segment at a time, and an idle group could keep 64 segments of 16 MiB. On a short disk, a group now takes a
checkpoint once it keeps more log than that checkpoint would take, and a small disk gets small segments.

**Measured.** Three nodes on 100 MB each, written until refused, with 20 s of retention: before, `/health` and charts still failed
90 s later. Now all nodes stay healthy, and 95 MiB of each disk is free again by then.
