# A line's value at a window's edge is rounded

State: fixed

**Found by** a tester, a model.

**How it showed.** A line from -1 to 1 had the integral -1.4e-16 in its middle third, and not 0. The manual said that integrals are rounded once.

**Cause.** Where a line crosses a window's edge, its value is worked out in float64, before the exact sum.

**Fix.** That rounding is now [the definition](../../docs/reference/totals.md#windows-and-rounding), and no result has changed for it. An exact cut needs sums of fractions with a different denominator for each line, where sheets now hold binary ones.

Two smaller changes were tried on a model of the arithmetic, with 20,000 random windows, of which 7,711 are now inexact.

| The value at an edge | Inexact | Why it was not built |
|---|---|---|
| Rounded correctly | 5,093 | It would pass this bug's test, whose line is symmetric, and mend little |
| Kept as two floats | 0 | It is far closer, but still not exact where areas cancel. Nodes of two releases would give different bits, so it needs a cluster version and a field in each request, and a new reference and checker |

**Tests.** `TestALineIsRoundedOnlyAtEdgesAndInTheResult` holds results to a model in big rationals, bit for bit.
