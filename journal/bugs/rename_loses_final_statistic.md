# A rename loses the final statistic of the window at the cut-off

State: fixed

**Found by** a tester, a model, that renamed a field on a real node beside a rule and retention. No release has rules.

A window that has lost some of its points is known by the series' spared value, which a rename moves.

| How it showed | Cause | Fix |
|---|---|---|
| The old name's statistic of that window was deleted | The spared value leaves before the points are erased, so the window looked whole | The entry that takes the value notes the cut-off, as an erasure does |
| The new name's was replaced by one of the remaining points. If the statistics were still to be copied, that one stood in their way | The points come before the spared value, and a round can run between them | While a rename is unfinished, rounds leave the windows that begin before the cut-off |

**Not chosen.** Holding back all changed points until a rename ends would cover relaxed retention too. But a rename may stay unfinished for days, and marks hold back expiry.

**Later.** Both fixes went by the cut-off, so [another](relaxed_retention_reopens_final_window.md) was needed for retention that is relaxed or suspended.

**Test.** `TestARenameChangesNoFinalStatistic`, which fails without either fix.

**Since.** [One rule](../final-results.md) has taken the place of this fix.
