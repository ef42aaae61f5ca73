# Short backups made a long one fail

State: fixed
Covers: backup_overtakes_backup

**Found by** a tester, a model, in a fix of [quota_blocks_prune](quota_blocks_prune.md). No release had it.

**How it showed.** A `backup --recheck` to `STORE/` ran beside scheduled backups to `STORE`. It read everything three times, and failed.

**Cause.** A backup that heard of no other ended the prune generation. It told stores apart by their URLs.

**Fix.** That fix is undone, so only a prune ends a generation. Comparing the stores better lost: a backup on a node that is paused or cut off would still go unheard.

**Tests.** `TestNoBackupEndsAnotherThatIsUnderWay`.

**Cost.** A MinIO bucket that is over its quota cannot be pruned.
