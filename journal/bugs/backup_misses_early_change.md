# A backup shares a slice that was changed before its base ended, or that a failed backup left

State: fixed

**Found by** a model that read the fix of [backup_shares_changed_slice](backup_shares_changed_slice.md).

**How it showed.** A slice in the store was changed, kept its size, and was given a time just after its upload. The next backup succeeded, and did not mend it. A backup's inventory also shares a changed slice that no backup names, without asking to read it.

**Cause.** A backup doubted only its base's objects, and only for times after the base was stored.

**Fix.** Each backup records, for each group, a time of the store's clock from before it began. The next shares an object unread only if that base names it and it is older. It reads any other, and mends it.
A base without that time vouches for nothing, which covers groups that a node of 0.6.0 described. The node that runs the backup reads too, so a sound object needs no live holder.

Recording each object's time lost: it misses a change between the upload and the look, or within one second on S3, and would make an unchanged group's image differ.

**Tests.** `TestABackupMendsTheChangedFilesThatItWouldShare`, `TestABackupMendsTheChangedLeftoversOfAFailedOne` and `TestBackupsReadEachUploadBackOnce`, under the mutants `backup-shares-changed`, `backup-shares-leftover` and `backup-reads-once`, and `TestOnlyItsBaseVouchesForWhatABackupShares`.

**Cost.** Each upload is read back once, by the next backup. So the second backup to a store reads all of the first, as does the first after an upgrade, and a repeated backup reads what the failed tries stored.
While a node of 0.6.0 runs a backup or leads a group, it shares by size as it always did. The first backup without such a node mends that.
