# Backups fail while the offload store is away

State: fixed

**Found by** a tester of backups and history, a model.

**How it showed.** With retention at work, each backup failed after 90 s, although the store of backups had every slice.

**Cause.** A backup reads each series' last expired point, and that lay in an offloaded slice.

**Fix.** If that read fails or takes 3 s, the backup takes the slice from an earlier backup. It goes on listing a slice that has expired whole, so that a prune leaves it for the next. Lost spans there go by the bounds of their runs.

**Cost.** During such an outage each backup downloads the slices at the cut-off, and keeps them in the spool until its group is done.

**Test.** `TestBackupsGoOnWithoutTheOffloadStore`.
