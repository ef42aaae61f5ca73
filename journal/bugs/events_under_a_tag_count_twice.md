# One device that is in two series at once counts as two

State: open

**Found by** the random fleets that tested the fix of [seldom_on_device_counts_twice](seldom_on_device_counts_twice.md).

**How it showed.** A device sends a field at a steady pace, and also at events, under another tag. Its merged `integral` is too high, with no error.
So is that of a tag that rotates at uneven steps, or loses readings, or rotates among over 32,768 series. So is that of a day of clean turns, if the device wrote both modes at once on the day before: 0.6.0 got that right. In a range of about ten points, a tag that changes at random did it in 2 trials of 100.
So does a device whose [quick turns lie within one step of its slow mode](parts_double_bursts_within_a_step.md), in a range that is cut at every pause.

**Cause.** Series that [report side by side](../series-that-take-turns.md) are added up.

**Fix.** None is possible from the points, which are those of a steady device beside one that reports on change. A farm of such devices must get its total. [Even rotation](rotating_tag_counts_twice.md) is refused.

To see that, rename the test's tag `mode` to `meter`. The same points are then two meters, and the total that the test calls too high is right. Only the tag's name differs, and no name has a fixed meaning.
So any rule is wrong for the one device, or refuses the two meters. Only the user can say which tags name a device, as [reducing first](../../docs/reference/influxql.md#series-that-take-turns) does.

**Tests.** `TestEventsUnderAnotherTagAreNotCountedTwice` and `TestBurstsWithinAStepDoubleNoShortTotal` are expected to fail.
