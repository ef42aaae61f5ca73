# A backup shared a changed slice, and a prune by name dropped the last good backup

State: fixed

**Found by** the models that tested and fixed backups.

**How it showed.** A slice in the store was changed, and kept its size. The next backup shared it and exited 0, but could not be restored. `prune --backup` also dropped a good backup beside one with such a slice.

**Cause.** Both went by sizes. Only a prune by age read the backup that takes the others' place.

**Fix.** A backup reads each shared slice that the store has modified since the last backup, and mends it, which mends the earlier backups too. Every prune reads its successor. A named backup that is itself damaged may still go.

**Tests.** `TestABackupMendsTheChangedFilesThatItWouldShare` and `TestNoPruneByNameLeavesOnlyARottenBackup`, under the mutants `backup-shares-changed` and `prune-named`.

**Cost.** A prune by name reads more. A store that was copied may be read once.

**What is assumed.** Rot that leaves an object's time as it was shows only to `--recheck`, `verify` or a restore. A change while the last backup ran was [a bug of its own](backup_misses_early_change.md). Reading everything by default was rejected, as a standby's source backs up every few minutes.
Such a slice spoils all the backups that share it alike, so no prune trades a good one for it.
