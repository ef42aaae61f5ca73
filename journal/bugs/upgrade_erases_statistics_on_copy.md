# The first record of lost spans guesses wrongly about older data

State: fixed
Covers: upgrade_takes_whole_history_for_lost, upgrade_after_move_stops_backups

**Found by** testers of the core and of the operator's tools, both models, before any release had the record.

**How it showed.** At the rise to cluster version 8, a cluster that 0.7.0 had restored lost 271 final means. Another stored no means for 71 days that no rule had ever named. A third could make no backup for a minute after a move.

**Cause.** The guess went by the group's own expiries. It counted a lifted rule's cut-off as lost in every series, and gave a record to series that had left the group.

**Fix.** Only a series' own cut-off and spared value count as lost. Any other doubt [keeps results from being erased](../../docs/internals/erasing.md#data-without-a-record), and no more. Series that have left get no record.

**Test.** `TestOnlyResultsNeedTheTimeBeforeAFormerCutOff`, `TestStatisticsFromBeforeTheRecordAreCorrectedButNotErased` and `TestASeriesThatWasGivenAwayBeforeTheRecordGetsNone`.
