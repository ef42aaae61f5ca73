# A seal turned an answered chart with neighbours into a 422

State: fixed
Covers: new (caused by the fix of token_after_seal_moves_raw_points)

**Found by** The tester of the fixes to budgets..

**How it showed.** A chart near its budget, whose selector had 38,000 series with only an earlier point, got 200. After a seal it got 422 at its own token.

**Cause.** A seal's runs are billed as slices. The plan fell back to the old way if they were too dear, but before the neighbours had been priced.

**Fix.** It also falls back if the neighbours take it over the budget.

**Tests.** `TestASealDoesNotGetATokenWithNeighboursRefused` failed without the fix.

**Cost.** None.
