# Late points could be refused for good when the index is full

State: fixed
Covers: K39

**Found by** the project's records (K39). The model that was to fix it found that it also hit data which fits.

**How it showed.** Late points get 400 `no_room`, and most senders drop them. In the simulation, a backfill in no order lost 23,140 of 60,000 points, although all of them fit once their files were merged.

**Cause.** Each seal of such a backfill leaves a file in each window, and merges wait for the load to end. Those files filled the index, and the refusal took a passing shortage for a lasting one. New series were refused too.

**Fix.** Old runs now lie in [manifests](../manifests.md), so a known series' point never gets `no_room`. It may get 503 while seals, merges or shelving are behind, or when a node has more windows than its memory can list.
`TestLatePointsAreTakenAtAnyAge`, `TestAFullIndexTakesLatePointsOfKnownSeries` and `TestHistoryOfAnyShapeIsStoredAndLeavesTheIndexFree` test it. The rest of this page is what came before, whose code and tests have gone.

**The first fix.** While merges that are due would free a sixteenth of the index, and leave as much free, such a write gets 503. The merges then no longer wait for the load.
The three windows with most to gain are left out of that count. They may be written without end, and a 503 that never ends would hold up a sender's live points.

**Tests.** `TestABackfillInNoOrderLosesNothingIfItFits` and `TestNewSeriesOutlastABackfillInNoOrder`, and `TestLargeWindowsMakeRoomByOrdinaryMerges`, which fails under the mutants `room-after-merges` and `room-hastens-merges`.
On a real node of 256 MiB, with a seal after each of 20 requests, 13 had got 400 in 7 s. None does, and they take 81 s.

**Cost.** Such a backfill goes at the pace of the merges. One of 100,000 points, into an index of 1.5 MiB, took 9 simulated minutes in place of 3, in which it had lost 3,133.

**What failed.** 503 alone. The repeats counted as a load, so the merges waited ten minutes each time, and that backfill took 69.

## Points that only just fit

The rule above left a margin of a sixteenth, within which points that fit still got 400. There were five causes:

| Cause | Fix |
|---|---|
| The margin itself | The leader notes how many bytes a point lacked. It answers 503 if merging the small windows may free as many |
| A file under a quarter of its neighbour's size was never merged | In a shortage, a window with under half a file's points becomes one file, quiet or not |
| Merges that ended between the refusal and its answer left nothing to wait for | The answer goes by the index as it was at the refusal. |
| A new file was priced 10 bytes too high | Its price is exact |
| New series were refused for the worst-case price of history that was not yet sealed | [History is priced by what it will take](write_visible_in_pieces.md) |

Those merges leave nothing to gain, so repeats end. A write waits up to a second for them. Without that wait, a device with a wild clock got a 503 for its neighbours (`TestAWriteWaitsForAFewMerges`).

`TestABackfillThatOnlyJustFitsLosesNothing`, `TestNewSeriesGetTheRoomOfUnevenFiles`, `TestNewSeriesGetTheRoomThatUnsealedHistoryWillNotTake` and `TestAFullIndexEndsIn400WhileOldWindowsAreWritten` test this, with the mutants in `scripts/mutants/shortage.sh`.
In the simulation, shuffled backfills of 60,000 and 66,000 points that fill 0.84 and 0.92 of the index lose none. They take over half a simulated hour, as each request leaves a thousand files to merge.

## Requests that race

The model that tested those fixes suspected this, and the simulation showed it. Several requests of new series each had room when the leader judged them, so the last got 400 although merges would have made more.
The leader now also counts the new series of the parts that are on their way to the log. `TestRequestsThatRaceForRoomForSeriesLoseNothing` tests it, with the mutant `room-series-race`.
The count errs high, so a request that only just fits may get a 503 while room is coming.

## What those left open

Points that do not fit even when merged get 400. `TestLatePointsAreTakenAtAnyAge` shows it, with 30,000 points that each need a window of their own. Windows of over half a file's points, and the current one, keep the margin. Requests whose new series differ much in price may race for the last room, and one may then get 400 although merges would make more. And one request's runs past about 780,000 in a group, at 256 MiB, are priced at their worst.

Three promises meet here: a late point is taken at any age, `--memory` bounds a node, and one device cannot fill the index. Each window takes a kilobyte, and a device may write to more windows than any memory holds. So with this index one of the three must give way:

| Answer to a point with no room | Outcome |
|---|---|
| Take it | One device fills the memory of three nodes, and their groups stop |
| 503 | Nothing will make room, so a sender repeats the batch for ever, and loses its live points too once its queue is full |
| 400 (chosen) | The sender is told which points were not stored. Nothing that was acknowledged is lost |

Every finite store must refuse at some size, so no fix removes the refusal. One could move it from memory to disk, with files that span windows or a manifest on disk.

## A try with files that span windows

We built it as a prototype, in which seals, bulk writes and prices took 1,024 old windows for one, and ran it on a real node of 256 MiB with windows of a minute.

| Case | Outcome |
|---|---|
| The test's 30,000 points | All were stored and exported, with the index 0.01 full |
| 16,000 points that lie 1,024 windows apart | 14,231 got 400. The refusal only moves, and a wild clock still reaches it |
| A backup of the first case | It failed with "file is malformed", since an image requires each run to lie in its file's window |

It was not kept. The backups' format could be changed, but such a file also breaks two promises by its nature. `--slice` is the longest time that a stored slice may span. And no node stores all of a series that has two windows in a row, whereas a file lies whole on each of its holders.

A manifest on disk breaks neither, and is the one way left. It was not tried: entries are applied and queries planned from the manifest in memory, under a lock and without reading a disk, so it is a new design of the group's state.
Leaving such points unsealed is no smaller way. The heads are bounded too, and a full one stops live writes.
