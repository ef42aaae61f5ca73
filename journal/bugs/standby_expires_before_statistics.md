# A standby expires points before their statistics are stored

State: fixed

**Found by** the model that built rules, and listed as a limit. No release has rules.

**How it showed.** After a promotion, a window of eight points had the sum of two.

**Cause.** A standby's cut-offs counted back from the backup's time, and so passed what the source had held back.

**Fix.** The backup says so, and the standby then expires nothing by itself.

**Test.** `TestAStandbyExpiresNoPointBeforeItsStatistics`.
