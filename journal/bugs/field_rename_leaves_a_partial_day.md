# Renaming a field cut a day of its chain short

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A field with hourly sums, daily sums of those, and retention was given another name. The old name's sum of the day with the cut-off fell from 24 to 13, and the new name left that day out.

**Cause.** The first rule erased the hours whose points had moved, and kept the final ones. The second saw no loss in its source, and summed what was left.

**Fix.** Those hours are gone although nobody deleted them. So before a step erases points whose statistics stay, the nearest such hour on each side of a final stretch is recorded as lost, if it shares a window of the next rule with final ones. The same goes for each later level.
That window stays whole under the old name, as it does for a rule that reads the raw points. The span makes nothing final while its statistic is stored, so the new name's day follows again once the hours are renamed too.
A step beside a chain reads the record once more, and looks up two statistics for each stretch.

**Not chosen.** A span that always counts would have been carried to the new name, and a window that had yet to end would never have got a result. To rename the statistics along with their field is what many would want, but changes what the command picks.

**Tests.** `TestARenameMakesAChainWholeUnderTheNewName` and `TestAChainThatIsRenamedLevelByLevelEndsWhole`.
