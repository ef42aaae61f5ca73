# A device with turns of two points counted twice

State: fixed

**Found by** a model that tested the fix of [seldom_on_device_counts_twice](seldom_on_device_counts_twice.md). 0.6.0 gave the right total.

**How it showed.** A heater with two points in one mode, then three to five in another, had an `integral` of 287 for 146.

**Cause.** The pauses had most of the first series' time, so they were taken for its pace.

**Fix.** A series is cut at its slow steps if over a seventh of its steps are far quicker. That alone refused 13% of the ranges of devices with late points, and a higher share gave wrong totals.
So long runs of single points are joined again, and steady bursts that often begin together count as long ones.

**Tests.** `TestShortTurnsCountNoTimeTwice`.

**Cost.** The heater is refused, and a few devices with many late points are refused a little more often. Turns of [one point](rotating_tag_counts_twice.md) can still count twice.
