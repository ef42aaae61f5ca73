# A rule that begins anew erases points that others wrote to its series

State: fixed

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** After a rule was applied, a logger sent its own daily means into the rule's measurement, for a turbine with no raw points. A restore, or any change of the rule, erased all 365.

**Cause.** A rule that begins compares all series of its claim with their points. Nothing told a source that never had points from one that was deleted while no rule ran.

**Fix.** A rule's writes say that they are its own. The results' group notices any others, and tells the source's group, which records as lost those of their windows that have no points. That record travels as any does.

**Not chosen.** Keeping the results of every unknown source would keep those of a deleted device too.

**Left.** Points go unnoticed if they come while the rule is deleted, by a replacement, or before their window has ended.

**Test.** `TestARuleThatBeginsAnewKeepsTheStatisticsThatOthersSent`.
