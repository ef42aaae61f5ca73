# A dead sensor fed the page's formulas and curves

State: fixed

**Found by** a tester, a model.

**How it showed.** A formula went on moving for 16 hours after its bearing's last reading. A hold also expired the mode, and a curve's legend counted points that no bin had.

**Cause.** Inputs held without limit by default, and one limit served them all. The legend's request had no bins.

**Fix.** A formula's `holds` gives each input a limit. The page samples each input at the chart's snapshot, sets the limit at which that sensor's own line would break, and shows it. Text and numbers that look like modes get none.
One sample is not enough, as a time of slow reporting hides among its short intervals, so a second lists the gaps above the first limit.

**Tests.** `holding.test.ts`, `TestEachInputHoldsForItsOwnLimit` and `TestADeadSensorEndsAFormulaWhileItsModeHolds`.

**Since then** the sampling is gone, as a setpoint could pass for a sensor. The page [takes a stored hold, or asks](../holds-on-the-page.md).
