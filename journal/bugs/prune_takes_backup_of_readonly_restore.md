# A prune did not spare the backup of a restore that cannot write

State: fixed
Covers: prune_takes_backup_of_readonly_restore

**Found by** the model that tested the operator's tools.

**How it showed.** A restore with a read-only S3 key took no lease. A prune dropped its backup, and the restore exited 1 with a list of missing files.

**Cause.** The manual promised that a prune spares a backup in use. Another cluster's restore shares only the store with the prune, and may be unable to change that. A delay before deleting would only move the moment, and keep a prune from freeing a full disk.

**Fix.** Only a backup's own cluster drops it by policy, so a restore from a lost cluster has no prune to fear, and a cluster's prune hears of its own restores. What is left is the owner's prune beside another cluster's restore.
That restore now fails with the message that a prune dropped its backup, and its cluster answers no query until it is abandoned. See [the catalogues](../backup-catalogues.md).

**Tests.** `TestAPruneSparesTheBackupOfAReadOnlyRestore`, `TestARestoreThatAPruneOvertakesSaysSo` and `TestAPruneTouchesAnotherClustersBackupOnlyByName`. The mutants are `prune-asks-nodes` and `restore-overtaken`.

**Cost.** A restore on another cluster no longer holds up the owner's prune, even if its key may write. It must begin again from a later backup.
