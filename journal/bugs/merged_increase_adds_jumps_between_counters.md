# A merged increase had the step from one counter to another

State: fixed

**Found by** a tester, a model.

**How it showed.** A duty pump and its standby, which rose by 1,438 together, got 499,838.

**Cause.** Series that took turns were joined into one line, also for `increase`. Each rise was also rounded before the exact sum, which changed the last bits for 4 random series of 25.

**Fix.** No series are [joined](../series-that-take-turns.md). From cluster version 6, both ends of each rise go into the exact sum. InfluxQL's sum of `non_negative_difference` still rounds each rise, as those are rows.

**Tests.** `TestAGroupsIncreaseIsTheExactSumOfItsSeriesOwnRises`, which failed for both causes.

**Cost.** One counter whose tag changes back and forth is two series, and the rise across each pause counts in both.
