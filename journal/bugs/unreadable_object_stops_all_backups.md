# One rotten image stopped all backups

State: fixed
Covers: unreadable_object_stops_all_backups

**Found by** a model that tested release 0.6.0.

**How it showed.** `backup`, `--recheck` and `prune` all failed. A rotten catalogue stopped every restore.

**Cause.** Only some reads could find an object unreadable.

**Fix.** `judgedStore` decides that for all of them. A backup also reads an image before it shares it.

**Tests.** `TestEveryCommandAgainstEveryFaultOfAnObject`, `TestADamagedObjectInMinIOCostsOnlyItsBackup`, `TestNoBackupSharesADamagedImage` and `TestAStoreThatIsDownHasNoDamagedObject`, under `store-rot`, `store-down` and `backup-shares-image`.

**Cost.** 90 s on each node that meets such an object, and one more read of each unchanged image.

**What went wrong.** The callers' deadlines of 30 s would have cut the verdict short. They gave way to one watch for a read that stalls.
