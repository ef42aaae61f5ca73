# A slow restore of some series loses statistics

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A `restore --match` outlasted a step of expiry. 6 and 18 of the backup's 720 statistics were then missing, while the rule said `ok`.

**Cause.** The restore records as lost only the points that are too old when it begins. A rule erased restored statistics whose points had yet to come, and those were then refused as too old.

**Fix.** In a cluster with rules, the time of expiry stands still while a restore's epoch is open and its node answers. So a restore is refused no point that it has not recorded, and the rule works out again whatever it erased meanwhile.
A group does not tell a restore its time while a step of expiry is under way.
A tester then found that three restores on a node that hangs stopped all expiry, since each was asked twice, in turn. All are now asked once, side by side.

**Cost.** All points expire later by as long as the restore takes.

**Test.** `TestASlowRestoreOfSomeSeriesLosesNoStatistic` and `TestRestoresWhoseNodeHangsHoldUpNoExpiry`.
