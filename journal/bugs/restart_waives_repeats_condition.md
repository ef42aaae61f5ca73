# After a restart, a repeated replacement erased a later write

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** `import --replace` applied twice across a rolling restart, and exited 0. No release had this.

**Cause.** The [waiver](withdrawn_unsent_replacement_conflicts.md) took its index from a counter that the snapshot had not yet restored.

**Fix.** It takes it afterwards.

**Tests.** `TestARestoredReplicaWaivesNoRepeatsCondition` fails without the fix.

**Cost.** None.
