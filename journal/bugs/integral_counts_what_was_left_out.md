# An integral counted what was left out

State: fixed

**Found by** a model that reviewed the design.

**How it showed.** `WHERE wind > 3` raised a day's energy from 9,587 to 19,187 kWh. A window of six hours at 800 kW had 14,387 kWh.

**Cause.** As in InfluxDB, a line joined the points that passed, whatever lay between them, and the area of empty windows went to the next.

**Fix.** A line joins only neighbours that both pass and lie within the hold, with no text or stale marker between them. It is [cut at every edge](../totals-by-labels.md#cutting-lines).

**Tests.** `TestLinesEqualTheModelHoweverTheyAreStoredAndAskedFor` and `TestAnIntegralCountsNothingThatWasLeftOut`.

**Cost.** Such results differ from InfluxDB's. Windows that a line passes through count against the budget.
