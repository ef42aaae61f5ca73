# A copy's prune deleted the original's newest backup

State: fixed

**Found by** a tester, a model. Release 0.6.0 has it.

**How it showed.** A cluster and a copy of its directory shared a store. The catalogue of the original's newest backup was emptied, and the copy's `prune --keep 1` deleted that backup.

**Cause.** The fix of [named_prune_deletes_newer_stray](named_prune_deletes_newer_stray.md) told clusters apart by their IDs. A copy has the same ID, and another line.

**Fix.** A prune spares the strays of every other line, and their files. One that drops such a backup by name, and is stopped, deletes its object when it is run again.

**Tests.** `TestACopysPruneSparesTheOriginalsStray`, under `prune-originals-stray`, and `TestAMovedClusterFinishesDroppingAnEarlierBackup`.

**Cost.** A stray of a line that no cluster has any more, as after a move, keeps its files until its object is deleted by hand. Where a stray's image is damaged, the files that only it names are unknown, and are not spared.
