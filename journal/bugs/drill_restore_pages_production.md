# A restored copy posts to the original's Alertmanager

State: fixed

**Found by** a tester of the operator's tools, a model, on release 0.7.0.

**How it shows.** A backup is restored for a drill, while the first cluster runs on. The copy has no senders, so it pages for every silent turbine, and closes an alert that is still open at the original.

**Cause.** Rules came back with their `notify`, and ran once the restore had ended.

**Fix.** Only the operator knows whether the first cluster still runs. So a whole restore of alerts with `notify` is refused, before it changes anything, unless it has `--notify` or `--no-notify`.
Either default would be wrong in silence: one pages falsely, and the other pages nobody after a real loss. Waiting for the first sender's point was no better, as a drill may test writes.

**Cost.** A script that restores such a backup needs the flag.

**Tests.** `TestARestoredCopyTellsTheOriginalsAlertmanagerNothing`, and `TestRulesComeBackFromABackupAndIdleOnAStandby` for a real loss.
