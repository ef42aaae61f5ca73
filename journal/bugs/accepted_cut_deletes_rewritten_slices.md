# Accepting the loss of a log's end also lost older, sealed points

State: fixed
Covers: accepted_cut_deletes_rewritten_slices

**Found by** the model that tested the fixes for a lone node's cut log.

**How it showed.** A lone node's log lost 90 s in which a delete had had files rewritten. The operator deleted `0-synced`. Six groups then named files that were gone, and within 25 s the node deleted the rewritten ones, which held the only copies of 39,900 older points.

**Cause.** A replaced file was deleted about a minute after its rewrite, when only the log recorded the new one. The audit then took the new file for dead. Merges did the same.

**Fix.** There are three parts.

- A sole voter deletes a dead file only once a durable checkpoint has it as dead, and asks for one. Files that a merge, a delete, expiry or a split has left all go by that one path. A seal replaces no file.
- The group may then come back with a floor that is past the cut, as the cut's record was lost too. Every query failed with `snapshot_expired`. Its leader has the cut cover the floor.
- If a file is gone and has no other holder, the node keeps the files that the manifest did not know at that moment. One whose ID a later job takes is renamed to `.slice.unknown`. It may have the only copy of some points, and no node can tell when that stops mattering, so the manual leaves its deletion to the operator.

**Tests.** `TestAcceptingALostLogEndDeletesNoOlderPoint` (deletes and merges) and `TestLoneNodeThatMissesASliceKeepsThoseThatItDoesNotKnow` failed in every seed without the fix. The mutants are in `scripts/mutants/lostrewrite.sh`.
The first test's earlier form put back old checkpoints along with the old segments, which is an old copy of `log/` and not a lost end. That case is the second test.

**Cost.** A lone node takes more checkpoints, at most 4 MiB a second of them unless its disk is short. Replaced files stay some seconds longer, and up to five minutes with very large heads.
If a checkpoint does not fit on the disk, the files go without one, or a full disk could never be freed. A log that loses its end just then still needs a backup, though the new files are kept.

**What went wrong.** Keeping every unknown file while one is missing would have filled the disk of a node that has lost one slice for good, and kept a full node from making room to fetch its copies.
