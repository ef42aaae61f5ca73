# A backup does not fit a cluster like its own

State: fixed

Covers: churn_makes_backup_unrestorable, churn_then_load

**Found by** a tester of the core, a model. Release 0.7.0 does not have it.

**How it showed.** The index was 0.95 full, and each series had lost several bursts of points to expiry. A restore into an equal cluster loaded nothing, as its index had "no room". So it was with an empty index, after 80,000 short-lived series had expired.

**Cause.** A restore first logs the lost spans, and its check of room counted them. Writes are admitted without them.

**Fix.** That check leaves them out too. The records of series that have left the index were bounded only by their number, which with labels of 1 KB allowed 20 MB a group. Their names now have a bound in bytes too, which leaves about 5 MB.
The same records made seals wait for the floor, which frees none of them, so 4% of a backfill's writes got 503. That wait leaves them out now.

**Test.** `TestTheBackupOfAFullIndexWithLostSpansFitsAnEqualCluster`, `TestTheLostSpansOfChurnHoldUpNoBackfill` and `TestRecordsByNameAreBoundedByTheirBytes`.
