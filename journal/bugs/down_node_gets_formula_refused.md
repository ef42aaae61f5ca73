# A formula was refused while a node was down, or by chance

State: fixed

**Found by** a tester, a model, in the count of what a query moves. No release had it.

**How it showed.** On 8 nodes of 256 MiB, a chart of 16 turbines less one mast over 8 days at 1 Hz got 422 with one node paused or killed. Over 10 days, 4 of 60 like requests got 422 with no fault.

**Cause.** All that a scan copied counted against its budget. That depends on which nodes are up or idle, and on their caches.

**Fix.** That part of the count is undone: only the plan decides whether a scan's runs fit. A seal's points still count, and a scan that has no room for those starts again, as a chart does.

A call that had copied much was also left to a stuck node for half the timeout, in any round. It is now left for a fifth of the time that remains.

**Tests.** `TestAScanOutlastsTheOnlyNodeWithAllItsInputs` and `TestAStuckNodeLeavesAChartThatCopiesMostOfItsTime`.

**Cost.** [A formula can move more than its budget](formula_copies_pass_budget.md), as in 0.6.0.
