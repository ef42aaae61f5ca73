# Checking overload and failing disks from the outside
Status: current.

The history check could kill, pause and cut off nodes, but it had no overload, no failed fsync and no override, and only separate machines could
show a missing fsync. It probed the `unreachable` list only with whole nodes down, when that list mostly names the entire selector.

## A disk that fails

| Option | Outcome |
|---|---|
| A full tmpfs, as before | `write` fails, never `fsync`, and a kill loses nothing |
| A FUSE file system | Not built: it needs a library, and would not have the kernel's page cache, which is what makes a failed fsync dangerous |
| ext4 on a loop device, whose image is a sparse file on a tmpfs | Chosen |

Filling the tmpfs makes `fsync` fail after `write` has succeeded. ext4's shutdown call drops what was not synced, and `fsfreeze` stalls the disk. A node that
ignores the error of its fsync is caught by `failed-fsyncs`, and one with no fsync by `power-all`.

The first long run reported files with no sound copy. The check had restored two old disks without a sync, and its own power loss had emptied both.
An operator who restores a directory can do the same: a node does not sync the files that it finds.

## Overload

**The other client must be light.** The usual load took 1.17 of the nodes' two cores, so a fair queue would rightly have delayed it. It runs at a fifth during a flood.

**Elections were the check's own.** `slow-readers` showed 3 to 14 elections, and we suspected the spooling of answers to the log's disk. The logs had all nodes silent to each other
in the same 200 ms, just as 100 readers woke in the process that also relayed the nodes' traffic. Without the relay, 11 runs had none. So overloads now get a cluster of their own.

| `flood`: three times the capacity | `0d2d7b2`, one run | `2e4aa16`, worst of three, on other machines |
|---|---|---|
| p99 of a refusal | 3.5 s | 751 ms |
| p99 of an answer | 4.1 s | 1.02 s |
| The other client's slowest dashboard | 1.6 s | 592 ms |

## What it found

| Fault | Finding |
|---|---|
| `missing-slices` | Since 0.1.0, `unreachable` had left out files that were missing on live holders: 14 of 87 probes failed. Fixed in `08e5bb4`. |
| `cut-off` | New admission took the age of queries that had waited for a snapshot as the length of its queue, and refused an idle cluster's charts. |
| A partition, on seven machines | Queries that waited for lost nodes kept their places, so 217 charts got `overloaded` in place of the ranges. |

The old rules allowed any 503 while several nodes were down, so the last showed only by the refusals after the heal. A rule now forbids `overloaded` without an overload. It took three
fixes, `f343aa2`, `d6f23c0` and `2e4aa16`; [promises-0.2.0.md](runs/promises-0.2.0.md) has what remains.

## How it works in 0.7.0

### The overloads and their rules

These need Linux, and a cluster without network faults. All five nodes are confined to the same two cores for 10 s, with `--memory 512MiB` each. Another client keeps up a fifth of the usual load,
and opens two 200-series dashboards a second. With `--core-each`, each node has a core of its own and `--cores 1`, under the same rules. A whole run does both, if the machine has seven cores.

`flood` and `crowd` ask for three times the dashboards that the nodes can answer, from one address or from 100. `crowd-and-pause` and `flood-and-kill` also lose a node.
`huge`, `abandoned` and `slow-readers` are 100 connections that ask for very large answers, and read them, hang up or read slowly. `write-flood` sends three times the live points that the nodes can store, and `backfill` large writes of history.

Every chart of a flood must have the bytes that the calm cluster gave, and every acknowledged point of the backfill must be stored. A request that
is not answered must get `overloaded`, with a p99 of 1 s. Dashboards that are answered must have a p99 of 2 s, at half the capacity or more. The other client's
charts and writes may not fail, nor take over 1 s; in `crowd` its reads are held to the same rules as the flood's.
