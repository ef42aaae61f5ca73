# A node of 0.6.0 could not end a promotion after a newer one had followed

State: fixed

**Found by** a tester, a model.

**How it showed.** During an upgrade, or after going back, a promotion edited the topology for ever, and backups stayed refused.

**Cause.** The fix of [standby_goes_back_to_older_backup](standby_goes_back_to_older_backup.md) wrote a new field at every cluster version. Release 0.6.0 keeps unknown fields by a merge that also brings back the fields that it has just cleared.

**Fix.** Before cluster version 6, the mark is written only until the next round ends, after an override. What a promotion left behind is kept for 30 s. This release's merge tells cleared fields from unknown ones.

**Tests.** `TestUntilTheUpgradeIsCompleteAStandbyLeavesNoNewFieldInTheTopology` and `TestAnOlderNodeCanClearAFieldBesideUnknownOnes` failed without the fix.

**Cost.** Do not go back to 0.6.0 within those times. If it happened, upgrade again.
