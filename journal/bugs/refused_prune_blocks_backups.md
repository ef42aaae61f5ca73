# A refused prune stopped all later backups

State: fixed
Covers: refused_prune_blocks_backups

**Found by** a model that tested release 0.5.0.

**How it showed.** With a key that may not delete, a prune failed, and every backup after it failed too.

**Cause.** The prune's lease could not be deleted, and a backup had to delete a lapsed lease before it went on.

**Fix.** There are no leases. A prune first deletes a key that is absent, so such a key has it refused before anything changes. See [the catalogues](../backup-catalogues.md).

**Tests.** `TestAPruneThatMayNotDeleteChangesNothing` and `TestBackupsGoOnInABucketThatNeitherDeletesNorReplaces`. The mutant is `prune-may-delete`.
