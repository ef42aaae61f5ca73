# Separate devices can be taken for series that take turns

State: fixed
Covers: new

**Found by** two testers, both models, in the new search for [series that take turns](../series-that-take-turns.md). One saw it in the independent history check, four times in eleven runs.

**How it showed.** Two devices with a dozen points each, at random times, were joined into one line on 25 days of 5,000, and their integral was up to half too low.

**Cause.** Few points fall into alternating bursts by chance, and any such shape counted as one line.

**Fix.** Series are [never joined](../series-that-take-turns.md). Devices that never report side by side, such as two chargers that are seldom in use, have the points of one device whose tag changes. They are refused, and the error says how to ask for each meaning.
A design that added them up, `experiments/lost/turns-by-filling.patch`, turned errors into totals that were silently too high.

**Test.** `TestTheIntegralOfAFleetIsRightOrRefused`.
