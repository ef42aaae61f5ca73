# Some errors left out ranges that were known to be missing

State: fixed
Covers: unavailable_omits_ranges

**Found by** the model that ran the history check.

**How it showed.** An export named 12 of 62 ranges, and a chart with `neighbours` only its `before`.

**Cause.** Each stopped at its first failing step, and named that step's plans.

**Fix.** An export adds the lost ranges of all the series that it has planned, and its whole scope if others are left. A chart adds those of both sides, or all time if it could not be planned.

**Tests.** `TestAnExportNamesTheLostRangesThatItDidNotComeTo` and `TestAChartNamesItsLostNeighboursWhicheverPartFailsFirst`, under the mutant `also-naming`.

**Cost.** None.

**What went wrong.** The first try took the export's own signal that data has moved for an outage, and missed that a side's plans are packed. The tests showed both.

The history check then failed: it wanted a whole list to lie in the chart's range or on one side of it, which is this bug as a rule. It now holds each range to that, and the gateway splits ranges at the chart's edges.
