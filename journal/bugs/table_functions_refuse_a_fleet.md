# SQL's table functions refuse a fleet

State: fixed

Covers: table_functions_refuse_a_fleet

**Found by** a tester of 0.7.0, a model.

**How it shows.** `states` of 300 turbines with 2,000 changes each gets `54000`, and so do `episodes`, and `lttb` of 1,500 series. The reference asks only that each series fit the budget.

**Cause.** The functions name their database in `Scope.Within`. The client's pager narrows pages by that same member, so it divides no request that has one.

**Fix.** The pager adds its matchers to the caller's `Within`.

**Tests.** `TestATableFunctionIsDividedIntoPages` compares all four functions with their undivided answers, beside writes and another database. `TestPagesKeepWithinTheCallersSelector` has the ways to spell a selector.
