# After a restore, rules erase or spoil final statistics

State: fixed
Covers: abandoned_restore_erases_statistics, undone_delete_spoils_final_statistic

**Found by** a tester of rules, a model.

**How it showed.** A restored cluster deleted 260 of 260 daily means of expired points. After `--abandon`, the means of a missing file went. After `--match`, the day at the cut-off got the mean of its remaining half.

**Cause.** Nothing in a backup or a restore said which points were lost and which deleted.

**Fix.** Backups have the lost spans, and a restore [adds those of what it does not bring](../lost-spans-travel.md) before it writes.

**Tests.** `TestTheSameHoursAreFinalAfterARestoreOrAPromotion`, and the others in `lost_travel_test.go`.
