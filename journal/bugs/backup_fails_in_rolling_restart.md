# A long backup failed during a rolling restart

State: fixed
Covers: backup_fails_in_rolling_restart

**Found by** the tester of the operator's tools, a model.

**How it showed.** With nodes restarted 30 s apart, the command exited with 1 at the third, though it had made progress all along. Restore, verify and prune share the loop.

**Cause.** Its minute of patience began anew only if one node had served for a whole minute, so failures that were closer than that added up.

**Fix.** It also begins anew when a node has sent news for over 5 s and then gone away. Refusals and quick failures still end it after a minute.

**Test.** `TestABackupOutlastsRestartsInTurnButNotEndlessFailures`.

**Cost.** None.
