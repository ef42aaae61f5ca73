# A prune deleted the backup of a restore that was waiting for a node

State: fixed
Covers: prune_takes_backup_before_restore_lease, restore_fails_when_store_writes_hang

**Found by** the model that tested the operator's tools in the second session.

**How it showed.** With one node paused, a prune that began 1.5 s after a restore deleted its backup. The deleted points that it was to bring back were then nowhere.

**Cause.** A restore or a verify checked that all nodes see the store, which waits for a silent one, and took its lease only afterwards.

**Fix.** The lease is taken as soon as the backup is chosen, before its catalogue is read.

**Tests.** `TestAPruneSparesTheBackupOfARestoreThatWaitsForANode` failed without the fix.

**Cost.** None.

**What went wrong.** The lease at first shared one deadline with the catalogue, so a store whose writes hang could not be restored from. The tester of this fix found that, and `TestAStoreWhoseWritesHangIsRestoredFrom` failed on it.
