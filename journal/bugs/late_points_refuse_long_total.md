# Devices with many late points were refused a long total

State: open

**Found by** the independent checker, eight times in a run of ten minutes..

**How it showed.** Four devices on one clock had so many late points that none kept a pace. Their merged `time_weighted_mean` was refused for long ranges.

**Cause.** Every step of such a series is a pause, and there were too many to cut at each. The time in the others was taken off the evidence, also off thousands of points that had the very same times. My earlier model of the checker's data had only short ranges.

**Fix.** One was undone. It took the first points of bursts for a sample, and estimated the share of such points. Of 200 modelled ranges, 4 were then refused in place of 122. But that sample favours changes of a tag, and [doubled a total](long_range_counts_hand_overs_twice.md).
Not tried: judging a part of the range that is short enough to cut at every pause, and that has all the same series.

**Tests.** `TestDevicesWithManyLatePointsOnOneClockAddUp` is expected to fail.
