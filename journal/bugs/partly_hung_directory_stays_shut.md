# Hung objects beside sound ones shut a directory for good

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** Charts still got 503 five minutes after the repair.

**Cause.** Each sound read reset the [bound](replaced_mount_stays_unreadable.md), so hung calls reached the last limit in 32 s.

**Fix.** Calls for keys that have hung have a bound that only such a key resets.

**Tests.** `TestHungCallsAreFewAndKeepNothingSoundOutForLong` has that case.

**Cost.** None.
