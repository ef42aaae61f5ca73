# Results outlast their deleted points when no rule was watching

State: fixed
Covers: delete_after_restore_keeps_statistics, known_b2_restore_keeps_statistics_of_deleted, known_b3_restored_statistic_has_no_points

**Found by** testers, which were models, on real nodes of release 0.7.0.

**How it showed.** Deleted days kept their means and episodes, if the delete came while the rule was deleted, just before a backup, or just after a restore. `restore --match` brought back a count with none of its points.

**Cause.** Only marks told of a delete, and a rule that began anew covered only the times that still had points.

**Fix.** The group that has the results hands their span to the group of their source, whenever a rule begins or a restore writes them.

**Test.** `TestResultsAreFinalOrFollowTheirPoints`, `TestResultsFollowADeleteThatCameJustBeforeABackup` and `TestARestoredStatisticGoesIfItsPointsStayOut`.
