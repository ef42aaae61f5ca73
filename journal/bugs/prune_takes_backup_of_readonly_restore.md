# A prune does not spare the backup of a restore that cannot write

State: open
Covers: prune_takes_backup_of_readonly_restore

**Found by** the model that tested the operator's tools, in this round.

**How it showed.** A restore with a read-only S3 key took no lease. A prune dropped its backup, and the restore exited 1.

**Cause.** The store is the only thing that a restore and a prune share, and this restore cannot write to it.

**Fix.** None yet. The restore now says that it has no lease. A prune could ask its own cluster's nodes what they read, but not another cluster's. Refusing read-only keys would stop restores from a second site.

**Tests.** `TestAPruneSparesTheBackupOfAReadOnlyRestore` is expected to fail.

**Cost.** None.
