# An interrupted rename leaves a partial window in a chain

State: open

**Found by** a tester of the operator's tools, a model.

**How it showed.** A rename by labels was killed after it had moved the raw points. Under the old name, the daily sum of the day in which they had begun to expire fell from 24 to 13.
Running the rename again mends that. But if the day's hourly sums have begun to expire by then, the 13 is final.

**Cause.** The first rule erases the old name's hours that are not final, and the second follows. `LeaveBehind` keeps such a day whole only if the rename does not pick the statistics.

**Why it is open.** It was found just before a release. To record that loss for picked statistics too would make the day final under both names in every rename, which was not tried.

**Test.** `TestADayStaysWholeIfItsHoursExpireWhileARenameIsInterrupted`, which is expected to fail.
