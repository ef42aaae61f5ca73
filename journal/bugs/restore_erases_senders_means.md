# A rule that begins anew erases points that others wrote to its series

State: fixed

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** After a rule was applied, a logger sent its own daily means into the rule's measurement, for a turbine with no raw points. A restore, or any change of the rule, erased all 365.

**Cause.** A rule that begins compares all series of its claim with their points. Nothing told a source that never had points from one that was deleted while no rule ran.

**Fix.** A rule's writes say that they are its own, and the result's series [records the times of any others](sent_statistics_are_erased.md). A first fix recorded them as lost in the source, which [stopped other rules](sent_means_stop_other_rules.md).

**Not chosen.** Keeping the results of every unknown source would keep those of a deleted device too.

**Test.** `TestARuleThatBeginsAnewKeepsTheStatisticsThatOthersSent`.
