# A restore keeps the statistics and episodes of deleted points

State: fixed

**Found by** the model that built rules, and listed as a limit. No release has rules.

**How it showed.** A series' first or last points were deleted just before a backup. A cluster that was restored or promoted from it kept their results for good.

**Cause.** Rules begin anew there, with only the times at which points remain.

**Fix.** A backup has the erasures that rules had yet to follow at its snapshot.

**Test.** `TestResultsFollowADeleteThatCameJustBeforeABackup` and `TestAnIndexKeepsTheWorkThatRulesHadLeftThere`.
