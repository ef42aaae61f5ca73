# Points land behind the purge time, and an older value holds

State: fixed
Covers: backfill_behind_purge_keeps_older_value

**Found by** a tester of deletes, renames and retention, and the bulk load by a tester of the core. Both were models.

**How it showed.** A turbine's STOP expired while a slow correction was being sent, and it was then in RUN for all of the kept time. An acknowledged backfill's last setpoint never held, if a rule was set while it ran.

**Cause.** Files are checked against the cut-off when they are built. The purge time could pass their points before the entry that adds them, and nothing looks behind it.

**Fix.** All new files go through `addPoints`, which takes the purge time back. It needs cluster version 8. See [lost-spans](../lost-spans.md).

**Test.** `TestAFileThatThePurgeTimeHasPassedIsStillRead`, and `TestOperationsKeepHeldValuesAndLostSpansWhileTheCutOffPasses`.
