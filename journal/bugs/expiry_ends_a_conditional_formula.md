# Retention ends the held value of a formula with a condition

State: open

**Found by** a model that compared real nodes with a plain model of held values, on random points and retention rules.

**How it shows.** A turbine sent `running=1` 110 days ago, `cap=5` 100 days ago, and `running=1` again 90 days ago. The states of `cap` where `running = 1` are 5 for yesterday.
After `admin retention --keep 30d` there are none, until `cap` is sent again. The formula's points in the kept time stay exact, and no value holds that did not before.

**Cause.** A derived value holds from its last point only if the condition has been true ever since. Each input [spares](../spared-values.md) one value, so nothing says what `running` was between 100 and 90 days ago.

**Why it is open.** A formula comes with the request, so retention cannot know which expired points it will need. To keep the time since which each value has been the same would mend a repeated flag, but not `power > 0`.

**Instead.** Keep the condition's fields for as long as those of the formula stay unchanged, or send those again within the kept time.

**Tests.** `TestAConditionalFormulaHoldsAfterItsPointHasExpired`.
