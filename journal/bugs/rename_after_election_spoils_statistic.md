# A rename spoils the window at the cut-off

State: fixed

**Found by** a tester of rules, a model.

**How it showed.** After an election, the old name's statistic of that window lost the points that moved, and the new name got none.

**Cause.** The two names' groups had different cut-offs, so one took the window for whole and the other for final.

**Fix.** What a step leaves out is [lost under both names](../lost-spans-travel.md#renames) before it copies any point. It waits if those points have no statistics yet.

**Tests.** `TestARenameLeavesTheWindowOfADuePointFinalUnderBothNames`, `TestARenameLeavesOutNoPointThatWaitsForItsStatistics` and `TestStatisticsThatAreRenamedAloneStayFinal`.
