# Retention ended the held value of a formula with a condition

State: fixed

**Found by** a model that compared real nodes with a plain model of held values, on random points and retention rules.

**How it showed.** A turbine sent `running=1` 110 days ago, `cap=5` 100 days ago, and `running=1` again 90 days ago. The states of `cap` where `running = 1` were 5 for yesterday.
After `admin retention --keep 30d` there were none.

**Cause.** A derived value held from its last point only if the condition had been true ever since. Each input [spares](../spared-values.md) one value, so nothing said what `running` was between 100 and 90 days ago.

**Fix.** No choice of what to spare could mend that, so the definition changed: a derived value [depends only on the values that hold](../derived-values.md), which are the spared ones.

**Tests.** `TestAConditionalFormulaHoldsAfterItsPointHasExpired` and `TestAFormulaHoldsTheSameValueOnceItsInputsHaveExpired`.
