# A restored copy posts to the original's Alertmanager

State: open

**Found by** a tester of the operator's tools, a model, on release 0.7.0.

**How it shows.** A backup is restored for a drill, while the first cluster runs on. The copy has no senders, so it pages for every silent turbine, and closes an alert that is still open at the original.

**Cause.** Rules come back with their `notify`, and run once the restore has ended.

**Why it is open.** After a real loss, the restored cluster must page with no further step, and `TestRulesComeBackFromABackupAndIdleOnAStandby` demands that. Only the operator knows which case it is, so `restore` needs a way to say so. That is not built.

**Tests.** `TestARestoredCopyTellsTheOriginalsAlertmanagerNothing` is expected to fail.
