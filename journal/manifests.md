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
