# Rules erase final statistics, and freeze partial ones

State: fixed
Covers: restore_erases_statistics_of_corrected_series, changed_rule_erases_retired_device, abandoned_restore_erases_statistics, known_a2_final_statistic_overwritten, backfill_freezes_partial_statistics, undone_delete_spoils_final_statistic, rename_after_election_spoils_statistic

**Found by** testers, which were models, on real nodes of release 0.7.0.

**How it showed.** A restored cluster erased 260 of 260 daily means whose points had expired. An archive that was loaded later kept the means of its first file. A restore or a rename left half a day's statistic for good.

**Cause.** Whether a window was final was guessed from the cut-off, the spared value and open renames. Those go back, go away, or reach over times that lost nothing. A final window with no statistic was filled from what was left.

**Fix.** Just the windows that meet a stored lost span are final, and a rule writes nothing there: see [final-results](../final-results.md).

**Test.** `TestResultsAreFinalOrFollowTheirPoints`, `TestJustTheWindowsThatMeetALostSpanAreLeftAlone` and `TestAChainThatComesAfterExpiryStoresNoPartialWindow`.
