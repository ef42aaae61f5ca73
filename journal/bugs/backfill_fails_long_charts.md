# Long charts got 503 beside a backfill

State: fixed

**Found by** a model that opened dashboards of five years while late points came in for an old month. 3 to 6% failed, with no node down.

**Cause.** A seal that overtook one series made the whole query start again, and what it had moved stayed charged. Two sums made that likely just where it could not fit: the points that a call may fetch back, and what copies must leave of the budget.

**Fix.** Only the overtaken series are planned again. See [planning-again](../planning-again.md).

**Tests.** `TestASealCostsAChartOnlyTheSeriesThatItOvertakes`, `TestALongChartMakesCopiesThatFitBesideItsOwnMessages` and `TestAChartWaitsForNoSealThatItCanDoWithout` fail without it.
