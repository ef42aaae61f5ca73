# An expired time could be written again when clocks went back

State: partly fixed
Covers: K36

**Found by** the simulation, with one slow clock. That was mended, and the case of a majority was left.

**How it showed.** When most of a group's clocks stepped back, the cut-off followed, and a time whose point had expired took another value.

**Cause.** The cut-off went back so that a group could recover from clocks that had been ahead. It did so for any step.

**Fix.** The cut-off stays where it is, unless the clocks have gone back by more than half of the rule's time. It also stays for clocks that say a time before 2025, which have been reset.

**Test.** `TestAnExpiredTimeStaysRefusedWhenClocksStepBack`, which fails under the mutants `cutoff-holds` and `reset-clock`.

**Cost.** After such a step, up to half of the rule's time is closed to late points until the clocks have caught up. Clocks that were reset get their own stamps refused as too old.

## Still open

A step back of more than half the rule's time, to a plausible date, still opens expired times. `TestAnExpiredTimeStaysRefusedWhenClocksGoFarBack` shows that.

The group cannot tell whether its clocks were wrong before the step or after it. If they were wrong before, a cut-off that stays refuses every live point as `too_old`, and senders drop those. That loses data, where the other
mistake only stores an old point. No cut-off for a whole rule serves both cases. One for each series, just past its last point that expired, would refuse fewer live points, but needs new state in every series. We did not build it.
