# A prune deleted the newest backup once its catalogue was lost or emptied

State: fixed

**Found by** a second tester, who cut the latest catalogue to no bytes, and then deleted it instead.

**How it showed.** The newest backup was no longer listed, and could not be restored by name. `prune --keep 5` of three backups said that it dropped none, and deleted that one's files.

**Cause.** An empty catalogue is what a prune leaves in a full store, and a missing one is what a failed request leaves. The cluster keeps its former token for those cases, so it took the earlier catalogue for the latest,
and the backup for one that had failed.

**Fix.** The cluster notes that the store has confirmed a catalogue, and is refused by a store that lacks it. `--take-over` then enters the backups that are there. A restore can name a backup that is in no catalogue, and tells of a later one.

**What we did not choose.** Forgetting the former token would need no new field. But a `verify` that had read the catalogue just before a backup ended would no longer know its own backups.

**Still possible.** The note is made after the catalogue, so a node that dies between the two leaves that one unguarded. A prune by another cluster does not know of it either.

**Test.** `TestAnEmptiedOrLostCatalogueCostsNoBackup`. The mutant is `ledger-lost`.
