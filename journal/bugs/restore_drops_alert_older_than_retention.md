# A restore drops an alert whose episode has expired

State: open

**Found by** a tester of rules, a model.

**How it shows.** Retention holds for all series, and a sensor has been silent for longer. Its alert is open, but a restored or promoted cluster lacks it and sends no close.

**Cause.** Such a cluster [recalls its alerts](../open-alerts.md) from the episodes that have no end, and the start of this one has expired.

**Why it is open.** It was found too late for a fix. Backups could hold the open alerts, which would also cover those that only wait for late points.

**Test.** `TestAnAlertThatIsOlderThanRetentionOutlastsARestore`, which is expected to fail.
