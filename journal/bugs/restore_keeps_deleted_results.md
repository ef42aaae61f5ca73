# A restore keeps the statistics and episodes of deleted points

State: fixed

**Found by** the model that built rules, and listed as a limit. No release has rules.

**How it showed.** A series' first or last points were deleted just before a backup. A cluster that was restored or promoted from it kept their results for good.

**Cause.** Rules begin anew there, with only the times at which points remain.

**Fix.** At first a backup had the erasures that rules had yet to follow. Now [rules compare their stored results](paused_rule_keeps_deleted_statistics.md).

**Test.** `TestResultsFollowADeleteThatCameJustBeforeABackup`.
