# A chart or aggregate could lack whole series

State: fixed
Covers: dropped_plans_lose_series

**Found by** the model that fixed the budget's bugs, by reading, and shown in the gateway's simulation. It was not repeated on real processes.

**How it showed.** An answer had 5 series of 8, and no error.

**Cause.** A replica sends only bills, and no plans, once the sum of its bills is over budget. The gateway relied on its own sum being at least as large. But it takes each group's first answer, and a hedge may bring a smaller bill from a replica that differs by a seal or a merge. The sum then fitted, and the groups without plans counted as empty.

**Fix.** If plans are missing though the bills fit, the gateway asks again (`askGroups`).

**Tests.** `TestAChartMissesNoSeriesWhosePlanWasDropped` and `TestAnAggregateMissesNoSeriesWhosePlanWasDropped`, which failed before the fix.

**Cost.** One loop over the groups, and another round in that case.

**A wrong guess.** The lead was that `carryLate` resolves twice, and may mix the two sets of plans. It does not: each plan carries its own layout, and the first set's memory stays until the query samples.
