# After an upgrade, late points spoiled episodes

State: fixed

Covers: upgrade_after_restore_spoils_new_alerts_history

**Found by** a tester of the operator's tools, a model. No release had it.

**How it showed.** A cluster had been restored or had expired points under 0.7.0. After the upgrade, a backfill stored 12 of 20 starts and ends, and erased right ones. A new alert stored none of its history. The rule said `ok`.

**Cause.** All the time in which points might have been lost without a record was in doubt. There a rule erases nothing, and drops a start or an end that repeats the stored one before it. But marks are not evaluated in the order of time, so the one between was often yet to come.
And a series that had never existed, such as the text of a numeric input, counted as having lost all that time, which made it final.

**Fix.** In such times only a stored episode is in doubt whose first point is gone, or all earlier ones of an input that it needs. All others follow their points. A series of which the group knows nothing makes no episode final.

**Test.** `TestEpisodesFollowTheirPointsWhereNoLossWasRecorded`.
