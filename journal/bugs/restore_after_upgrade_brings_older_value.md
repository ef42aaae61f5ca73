# A restore brings a value that release 0.6.1 had seen ended

State: partly fixed

**Found by** a tester of held values, a model.

**How it showed.** Under 0.6.1 a mode was RUN in a backup, then became STOP, and both points expired. After the upgrade, `restore --match` made RUN hold in all the kept time.

**Cause.** That release spares nothing. A series with no spared value began its record with no undeleted span, so nothing said that later points had gone.

**Fix.** If a group has never spared when it begins its record, all time before each series' cut-off counts as undeleted. A value from that time then holds only once a delete has named the time after it.

**Still open.** The older value holds if the cluster ran at version 7 in between, or the series had left the index by the upgrade. Nothing stored tells such a series from one that has lost no point.
To count them all would end the right values that a rename or a restore brings to any series that has spared none.

**Test.** `TestPointsThatExpiredUnsparedEndARestoredValue`. `TestUnsparedPointsEndARestoredValueAfterTheirTraceHasGone` is expected to fail.
