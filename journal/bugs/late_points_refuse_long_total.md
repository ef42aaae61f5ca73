# Devices with many late points were refused a long total

State: fixed

**Found by** the independent checker, eight times in a run of ten minutes..

**How it showed.** Four devices on one clock had so many late points that none kept a pace. Their merged `time_weighted_mean` was refused for long ranges.

**Cause.** Every step of such a series is a pause, and there were too many to cut at each. The time in the others was taken off the evidence, also off thousands of points that had the very same times. My earlier model of the checker's data had only short ranges.

**Fix.** The first points of bursts count as a sample, from which the share of such points is estimated. It must be a tenth, as before. Of 200 modelled ranges, 122 were refused, and now 4. A first try forgot that a sample shows a pair only if it has both, and left 85.

**Tests.** `TestDevicesWithManyLatePointsOnOneClockAddUp`, seen to fail.

**Cost.** A device that sends a tenth of its readings under two tags at once now [counts twice](events_under_a_tag_count_twice.md) in long ranges too.
