# A restore that was run again skipped what had been deleted since

State: fixed
Covers: rerun_restore_skips_deleted

**Found by** the model that tested the operator's tools, in this round.

**How it showed.** A restore failed, the operator emptied the cluster, and the rerun exited 0 with 11% of the points.

**Cause.** A group remembered which steps it had adopted, and a delete or an expiry did not change that.

**Fix.** In a group that has ever had either, a step that was done before is written again, point by point.

**Tests.** `TestARestoreThatIsRunAgainBringsBackWhatWasDeletedInBetween`, which fails under `restore-erased`.

**Cost.** Such a rerun is slower.
