# A rename stuck on the statistics of a chain

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** One rename of a site, beside a chain of two rules and retention of the raw points, stopped on a conflict of daily sums. Running it again failed too, also with `--merge`.
A rename after the sender had switched was refused as well, once the window of the switch had ended. `rule list` went on counting windows as left out that had since come.

**Cause.** Rules work between the steps. So each name had a sum of a part of the same day, and the rename compared those as if they were points.

**Fix.** A statistic is no conflict if it is not final, rules store both its names, and its source moves too. The new name keeps its own, which follows the points. The old one is dropped, and nothing is lost, since all its points are still there.
The cluster tells the command those times, which it asks for only where the new name has points. At the end it waits for the rules to erase such statistics under the old name.
The entry that brings a left-out statistic has its rule look at that window again, which corrects the count.

| Option | Why it lost |
|---|---|
| Rules leave the devices of an unfinished rename alone | An interrupted rename would stop their statistics and expiry, and a step waits for statistics itself. It does nothing for the window of the switch |
| The old name's statistic wins | It may be the partial one, and nothing would mark it |
| Copy only final statistics | The others would be gone if no rule reads the new name |

**Tests.** `TestARenameMakesAChainWholeUnderTheNewName`, `TestARenameJoinsTheStatisticsOfTheWindowInWhichTheSenderSwitched` and `TestARenameDropsNoFinalStatisticForTheNewNamesOwn`.
