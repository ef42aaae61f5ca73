# Queries were silently partial during a restore

State: fixed
Covers: known_k35_partial_during_restore

**Found by** the project's records (K35).

**How it showed.** During a full restore, and after one that failed, charts, aggregates and exports answered 200 with part of the points.

**Cause.** No query looked at `Restore.Unfinished`.

**Fix.** A fresh snapshot is refused as `unavailable` until the restore is whole or abandoned. The cut is read again if the restore's state changed meanwhile, since the cut could be from before its end.

**Tests.** `TestQueriesFailUntilARestoreIsWholeOrAbandoned`, which fails under `restore-partial`.

**Cost.** The cluster answers no query during a full restore.

**What went wrong.** The first test restored into the cluster that had made the backup, and a damaged file went unnoticed. That was no bug: a node reuses a checked file of its own with the same bytes.
