# Devices with many late points were refused a long total

State: fixed

**Found by** the independent checker, eight times in a run of ten minutes.

**How it showed.** Four devices on one clock had so many late points that none kept a pace. Their merged `time_weighted_mean` was refused for long ranges.

**Cause.** Every step of such a series is a pause, and there were too many to cut at each. The time in the others was taken off the evidence, also off thousands of points that had the very same times. My earlier model of the checker's data had only short ranges.

**Fix.** [Labels decide](../totals-by-labels.md), and points play no part. Two earlier fixes were undone. The first took the first points of bursts for a sample, and estimated the share of such points. Of 200 modelled ranges, 4 were then refused in place of 122. But that sample favours changes of a tag, and [doubled a total](long_range_counts_hand_overs_twice.md).

The second (570aac72) judged eight parts of the range, each short enough to cut at every pause. Six had to pass with all the series. That alone made 206 of 2,500 random fleets with changing tags wrong, so two parts also needed 64 points side by side on end.
It left 2 of 160 modelled ranges refused, and the independent checker met no refusal in ten minutes. But it doubled totals [by chance](parts_double_long_total.md), and [where short ranges are wrong](parts_double_bursts_within_a_step.md).
Adding up the parts' evidence would end only the first. Cutting at more pauses, in any way, carries the faults of short ranges into long ones, so those must be mended first.

**Tests.** `TestALargeFleetGetsItsTotalWhateverItsClocks` and `TestLinesEqualTheModelHoweverTheyAreStoredAndAskedFor`.
