# A restore dropped an alert whose episode had expired

State: fixed

**Found by** a tester of rules, a model. No release had it.

**How it showed.** Retention held for all series, and a sensor had been silent for longer. Its alert was open, but a restored or promoted cluster lacked it and sent no close.

**Cause.** Such a cluster [recalls its alerts](../open-alerts.md) from the episodes that have no end, and the start of this one had expired.

**Fix.** An expired start is its series' spared value, and becomes its [recorded value](../../docs/internals/erasing.md#recorded-values) once no episode of the device is left. Backups carry both, and the first round reads both.
It does so only where it can judge the condition, since an end that was too old to store leaves no trace.

**Test.** `TestAnAlertThatIsOlderThanRetentionOutlastsARestore`, for a restore and a promotion.
