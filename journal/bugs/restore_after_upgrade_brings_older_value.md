# A restore brings a value that release 0.6.1 had seen ended

State: fixed

**Found by** a tester of held values, a model.

**How it showed.** Under 0.6.1 a mode was RUN in a backup, then became STOP, and both points expired. After the upgrade, `restore --match` made RUN hold in all the kept time.

**Cause.** That release spares nothing. A series with no spared value began its record with no undeleted span, so nothing said that later points had gone.

**Fix.** If a group has never spared when it begins its record, all time before each series' cut-off counts as undeleted. A value from that time then holds only once a delete has named the time after it.

That missed a cluster that ran at version 7 in between, and a series that had left the index. Nothing in the cluster tells those from a series that has lost no point, but the backup does: only one from before version 7 can have a point whose successors left no value.
So a restore from such a backup says so when it opens its epoch, and its points leave no value if they had expired by the rise to version 8.

**The cost.** Such a point leaves no value even where it was its series' last. Release 0.6.1 would have kept none either. A backup of 0.7.0 counts as such if it has nothing that 0.6.1 lacks, not even a slice of the newer format.

**Tests.** `TestPointsThatExpiredUnsparedEndARestoredValue` and `TestUnsparedPointsEndARestoredValueAfterTheirTraceHasGone`.
