# A restore brings back an older value than its backup's last

State: fixed

**Found by** a tester of backups, a model.

**How it showed.** A valve was OPEN and then SHUT. After a delete and `restore --match`, it was OPEN for all of the kept time.

**Cause.** SHUT had expired since the backup. The restore only counted it as too old, and brought back the value that the backup had spared.

**Fix.** From cluster version 8, the entry that refuses a restore's point as too old also spares it, and records it as lost.

**Test.** `TestOnlyPointsThatAreCarriedAreLostForBeingTooOld`, and the restores in `TestOperationsKeepHeldValuesAndLostSpansWhileTheCutOffPasses`.
