# A line's value at a window's edge is rounded

State: open

**Found by** a tester, a model.

**How it showed.** A line from -1 to 1 had the integral -1.4e-16 in its middle third, and not 0. The manual says that integrals are rounded once.

**Cause.** Where a line crosses a window's edge, its value is worked out in float64, before the exact sum.

**Fix.** None was made. The independent checker expects just that rounding, bit for bit, so it must change too. An exact cut also needs sums of fractions with a different denominator for each line, where sheets now hold binary ones.

**Tests.** `TestALineIsCutAtAWindowsEdgeWithNoRounding` is expected to fail.
