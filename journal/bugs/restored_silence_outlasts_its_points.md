# A restored episode of silence outlasts its deleted points

State: fixed

**Found by** the author of the comparison of stored results, a model.

**How it showed.** Points were deleted, and their episode of `silent_for` went with them. A restore of the episode alone brought it back for good. The same goes for a delete just before a backup, or while the rule is deleted.

**Cause.** Such episodes were not compared with their points, since nobody knows the outages of the past.

**Fix.** The spans of stored silences join a list of their own, in which a round corrects and erases episodes but adds none. The rule's record says since when it has had its definition, also across a deletion, and earlier episodes stay.
So do those up to the device's last lost point. A rule of release 0.7.0 may have lost points without a sign, so it compares only from each device's first point.

**Tests.** `TestARestoredSilenceGoesWithItsDeletedPoints` and `TestASilenceFollowsTheDeletesThatItsRuleMissed`.
