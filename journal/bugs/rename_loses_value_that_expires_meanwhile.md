# A value that expires during a rename is lost

State: fixed

**Found by** a tester of deletes, renames and retention, a model.

**How it showed.** After a rename that exited with 0, over 300 of 3,000 stopped turbines read RUN.

**Cause.** A rename goes through the fields of one retention rule at a time. The old device so lost its live points first. When its last mode then expired it was dead, and lost that value before the rename came to it.

**Fix.** No dead device loses its values while a rename is unfinished, or while a restore runs.

**Test.** `TestADeadDeviceKeepsItsValuesUntilARenameEnds`.
