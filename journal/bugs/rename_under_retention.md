# A rename could not end where retention was taking points

State: fixed
Covers: new

**Found by** a tester, a model, which renamed 20 series at 1 Hz under a rule of an hour.

**How it showed.** Each run stopped with `too_old`, and left nearly all points under both names. So did a rename into a shorter rule, whose count had given no warning. Nothing was lost, and no release had the command.

**Cause.** Each group logs its cut-offs at its own moment of the minute. So an old series still showed points that the new one's group refused, for longer than the command's tries last.

**Fix.** The command reads the rules. Each step leaves out the points that are due under both names, and those expire where they are. A move into a rule that would drop other points is refused before anything changes.
Erasing the refused points would rest on a clock, and an answer lists too few refusals to show that all were of that kind.

**Test.** `TestARenameEndsWhileItsOldestPointsExpire`.
