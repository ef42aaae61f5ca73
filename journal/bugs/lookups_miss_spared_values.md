# A look-up that stood in for a held value missed the spared ones

State: fixed

**Found by** a model that tested release 0.7.0 before it came out, asking the same questions before and after a retention rule.

**How it showed.** A turbine had sent `running=1` once, 100 days ago, and retention kept 30. One request of `states` had it. But when the fleet was too large for one answer, the pages of the Go client and the commands left it out, with no error.
`previous(mode) = 'RUN'` was refused as having no text, a formula's exported table lost its label columns, a scoped reader was not told the field's hold, and the page drew no timeline and refused the field in a formula as misspelt.

**Cause.** Each of these first lists the series, and a look-up shows no expired point.

**Fix.** A listing that stands in for a question about held values counts [spared values](../spared-values.md) as points. Over HTTP that is `held=true`.
The type of `previous(k)` now also comes from all earlier points. It came from the range's weeks, so `previous(k) / 2 = 4` held for `k=9i` only if that had been sent lately.

**Tests.** `TestPagesOfStatesKeepASeriesWhosePointsHaveExpired`, `TestLookUpsForHeldValuesOutlastTheirPoints`, and the page's `expired.test.ts`.
