# Relaxed retention lets a final window's statistics be overwritten

State: fixed

**Found by** the model that built rules, and listed as a limit. No release has rules.

**How it showed.** Once a device had lost all its points, one that was written into an old window replaced that window's statistics. A rename did the same to a window that had half expired.

**Cause.** Only the cut-off and the spared value told that a window had lost points. The first had gone back, and the second was gone or had yet to come.

**Fix.** A series that a rule reads keeps the time of a spared value that it loses, for as long as it has results up to then. A rename sends that time ahead of the points.

**Test.** `TestAWindowStaysFinalWhenItsDeviceHasLostAllPoints`, `TestAWindowStaysFinalInABackupOfADeviceWithNoPoints` and `TestARenameKeepsAWindowFinalWhileRetentionIsRelaxed`.

**Since.** [One rule](../final-results.md) has taken the place of this fix.
