# Manifests as files, and a copy of the state for heirs

## The problem

A group kept the runs of all its slices in memory, and that was the only record of them. Two losses followed.

- The index grew with history, so a known series' late point could get 400 `no_room` ([k39](bugs/k39_late_points_get_no_room.md)). About 900 lines predicted the bytes of Go structures to put that off, and still left [two](bugs/late_points_widen_rows.md) [more](bugs/history_waits_at_full_index.md) faults.
- An override's heir on an old disk named slices that had been merged and deleted, and took their successors for garbage ([the bug](bugs/lagging_heir_deletes_rewritten_slices.md)).

Replicas must apply the log alike and without I/O, and the simulation must still run it all.

## The first guess: one mechanism for both

We began with one manifest for each group and window, with the series' names and holes, of which an heir takes the newest. Working it through on paper ended it. An heir would join windows from different moments of the log with a state from yet another:

- Points in its heads are also in the newer slices, and slices may share no time with a head.
- A series that was forgotten and defined again has two IDs. A split in between has given half of the devices away.
- Every merge in the current window would have to write all the names again.

Each needs a rule of its own, on a path that runs once in years. So the two losses got a mechanism each.

## For the heir: a copy of the whole state

The leader stores the group's ordinary snapshot as a file on three holders, away from the replicas where it can. No dead file is deleted while the latest copy counts on it. The heir restores the latest copy that any node has, if that is ahead of its log.
A copy is one committed state, so there is nothing to reconcile. It also brings back the deletes and unsealed points up to its index.

A copy is made at most twice in the 65 s for which a replaced slice stays anyway, so as a rule no deletion waits for it. At first only a replaced slice made one due. But an heir would then delete the slices of later seals as garbage, and could bring back unsealed points that were deleted long ago. We kept the heads in it: merges follow seals, so they are small then, and without them the heir's own heads would have to be grafted on.

## For memory: shelved slices

| Option | Outcome |
|---|---|
| No new file: ask each slice for its own runs | Simplest. But a chart of 20 years would open a thousand slices to be planned, even on the grid, and an object store would be asked for each. Kept as the fallback for a lost manifest |
| Manifests on the replicas' own disks | Reads are local. But they are lost with the replicas, just when an heir needs them, and a new replica needs a transfer beside its checkpoint |
| Bring a window's runs back through the log whenever it needs work | Keeps every exact rule. But a delete of all time puts all of history back in memory |
| One manifest for each window, on its holders | Doubles the files of a small group, and a holder keeps as much for a file as the state does |
| **Manifests of 256 KiB, on holders, over any windows** | Chosen. They are copied, checked, moved, inherited and deleted by the code for slices |

A manifest lists slices by ID and checksum, with their runs. It has no names, no holes and no places, so it never goes stale: a delete, a move, a split or an upload to an object store changes only the log.

An entry that would need a shelved run assumes that there is one, by the slice's outline. The leader then reads the manifest and logs what it found (`Vet`, `Forget.Checked`), as it already did for a late point.

## What is left in memory

Each slice keeps its ID, holders and outline in the state, since repair goes through all of them every few minutes and must not read a manifest to do so. Its holder keeps about as much. So memory follows the number of files, and no longer series times windows.
All of time is 30,500 weeks. Wild clocks could still make more files than a small node can list, in short windows or in many groups at once. So a node's groups together take points in a number of windows that its memory sets, and answer 503 past that.
Our first bound was 32,768 for each group, which for 16 groups is 300 MB. The second counted only sealed windows, which one request to all groups would pass.

## Measured

`experiments/history`, with 9,000 series that each have their own times, on one node with two cores of a busy host. Each figure is from one run. Boards are CPU when warm: 200 series for 90 days, and 60 for all of history.
The aim was at most 1.2 times the heap and restart of 90 days, and no more CPU.

| Groups | Program | Weeks | Heap, MiB | After a restart | Restart | Board of 90 days | On the grid | Of all history |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 13 | 9.2 | 4.9 | 2.64 s | 18.8 ms | 16.8 ms | 7 ms |
| 1 | 0.5.0 | 1,044 | 69.4 (7.55x) | 64.3 (13.2x) | 2.66 s | 19.3 ms | 17.4 ms | 135 ms |
| 1 | 0.6.0 | 13 | 9.3 | 4.9 | 0.46 s | 18.4 ms | 17.2 ms | 6 ms |
| 1 | 0.6.0 | 1,044 | 11.1 (1.20x) | 6.2 (1.24x) | 0.47 s (1.02x) | 18.7 ms | 17.4 ms | 159 ms |
| 16 | 0.5.0 | 13 | 31.2 | 5.3 | 2.64 s | 15.9 ms | 15.2 ms | 6 ms |
| 16 | 0.5.0 | 1,044 | 103.3 (3.32x) | 77.9 (14.8x) | 2.66 s | 19.1 ms | 15.7 ms | 108 ms |
| 16 | 0.6.0 | 13 | 31.0 | 5.4 | 0.46 s | 16.6 ms | 14.5 ms | 6 ms |
| 16 | 0.6.0 | 1,044 | 41.3 (1.33x) | 15.7 (2.93x) | 0.74 s (1.61x) | 16.1 ms | 15.9 ms | 160 ms |

- The heap meets the aim just barely where a group has as many series as in a large cluster, and misses it just after a restart. With 16 nearly empty groups it misses clearly, as all that is left is the 600 bytes of each file.
- Boards of 90 days cost the same. Planning 60 series of them takes 27 µs where it took 114, since a device's list no longer has the old files (`BenchmarkRead`).
- A board of all history cost 18 to 48% more. Planning it takes 4.7 ms in place of 2.1, which is too little to explain that, and a profile has the collector at 9%, as the live heap is smaller. On one set of files with 1,200 series, the two programs took 91 to 107 ms and 101 to 112. We did not find the rest.
- The shorter restart comes from other changes of the release.

**A wrong guess.** We took a restart to read no manifests, since a window with one layer needs no runs to be planned. But two requests make two layers, so the leader read them all and left them in its cache: 62.8 MiB after a restart, as much as before. Chores now have a cache of their own that does not last, which gave 6.2.
Shorter lists of the files, in the state and the holder, took the heap from 11.4 to 11.1 MiB with one group, and from 44.5 to 41.3 with 16.

## Next steps

1. **Less for each slice.** About half is the holder's, and goes with a slice that is offloaded. The state's half could be packed to some 50 bytes: keep the outlines of a manifest's settled slices as one encoded block, and unpack a slice when an entry or a read names it.
   We estimate 1.3 times for the 16 groups after a restart if the holder did the same. Dropping the outlines too needs audits that compare a digest for each manifest and node.
2. **Smaller copies.** A checkpoint and a copy have about 110 bytes for each shelved slice, which is 50 MB for 20 years of a full group. The same blocks would mend that.
3. **Manifests by series.** A read of one series fetches whole manifests. That is cheap while the cache holds a group's, and a small node with long history fetches them for each read.
4. **A group with no replica left** could start from its copy. Today the override still refuses.

## How it works in 0.7.0

### When a copy of the state is made

A copy is due 16 s after slices have changed or points have been deleted, or after 2 s in a busy group that is not merging. It is made at most every 33 s, and at no more than 512 KiB a second.
