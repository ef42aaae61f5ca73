# A MinIO bucket that is over its quota cannot be pruned

State: open

**Found by** a second tester, with a hard quota of 6 MB on MinIO. Release 0.5.0 fails too. A MinIO whose disk is full can be pruned.

**How it showed.** Once backups were refused, so was `prune --keep 1`. Nothing is lost, and it says to lift the quota.

**Cause.** A prune creates a catalogue before it deletes, so that no backup under way can name what goes. That may be empty, but MinIO refuses every upload to such a bucket.

**Fix.** None yet. Deleting first would let a frozen backup enter the catalogue without its files. The control group could stop the cluster's own backups, but not a copy's, nor a request that is already on its way.

A second look was at dropping only outdated backups, whose files no new backup shares. That fails too. A prune that can write nothing leaves no trace before its first delete. If that is delayed, a prune of the newest backup
finds the older one whole and goes ahead, and both are lost. A fix needs an object for each backup that is stored only to be deleted as a signal, which existing stores lack. The refusal says to lift the quota.

A third look tried a real MinIO. Over its quota it allows deletes and tags, but ignores `If-Match` on a tag. It took uploads again 61 s after enough was deleted.
Neither a tag nor a deleted marker can make a catalogue fail that is already on its way, so its backup would be listed without its files, and release 0.6.0 would look at neither.

A fourth try was built, and undone. Each backup ended the prune generation, so that the files of earlier ones could go without a write. That freed a real MinIO, but [made other backups fail](backup_overtakes_backup.md).

**Tests.** `TestAPruneFreesABucketThatIsOverItsQuota` is expected to fail, and was seen to.

**Cost.** None.
