# The upgrade erases statistics that have no points

State: fixed
Covers: upgrade_erases_statistics_on_copy

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** A field had 200 daily means from before its first point, and another field of its device had older points. The upgrade erased them.

**Cause.** Only the results of 0.7.0 that lay beyond all points of their device were kept.

**Fix.** Until a rule of that time has worked through its history, each of its statistics that has no points is recorded as lost.

**Test.** `TestAnUpgradeKeepsTheStatisticsThatHaveNoPoints`.
