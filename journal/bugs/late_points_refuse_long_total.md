# Devices with many late points were refused a long total

State: partly fixed

**Found by** the independent checker, eight times in a run of ten minutes.

**How it showed.** Four devices on one clock had so many late points that none kept a pace. Their merged `time_weighted_mean` was refused for long ranges.

**Cause.** Every step of such a series is a pause, and there were too many to cut at each. The time in the others was taken off the evidence, also off thousands of points that had the very same times. My earlier model of the checker's data had only short ranges.

**What failed.** One fix was undone. It took the first points of bursts for a sample, and estimated the share of such points. Of 200 modelled ranges, 4 were then refused in place of 122. But that sample favours changes of a tag, and [doubled a total](long_range_counts_hand_overs_twice.md).

**Fix.** Eight parts of the range are judged, each short enough to cut at every pause. Six must pass, and have every series with a fair share of its points.
In two that are not neighbours, the series must also be side by side for 64 points on end. The table shows why.

| What is asked of the parts | Modelled ranges refused | Totals that were refused, and become wrong |
|---|---|---|
| Six pass | 0 of 200 | 206 of 2,500 random fleets whose tags change. Most write both tags at each of many changes |
| And one has 64 points on end | 0 of 200 | 2 of those. Also 22 of 30 such devices that wrote both tags for one while |
| And two have, as now | 2 of 160 | The same 2, and none of 16 |
| And three have | 8 of 160 | None of 16. The 2,500 were not run |

The 2,500 had `maxCuts` at 1,024. The two write every reading under both tags, and are [wrong when every pause is cut](events_under_a_tag_count_twice.md) too.
A device whose short ranges are wrong can now also have a wrong long one, if it wrote both tags for a while in two of the parts.

**Tests.** `TestDevicesWithManyLatePointsOnOneClockAddUp` and `TestPartsOfALongRangeShowSeriesToBeSeparateDevices` fail without the fix. `TestPartsOfALongRangeCountNoTimeTwice` fails with the table's first two rows. `TestALongRangeCountsNoHandOverTwice` still passes.

**Cost.** Such a total takes up to nine more folds, one after another, within the same timeout. In ten minutes with five nodes on three cores, the independent checker got 1,610 merged totals and no refusal. One that had to succeed timed out while other ranges were judged, and that failed the run. Whether those were parts or longer ranges is not known.

**Still open.** Devices that keep no pace in any part are refused. So is a group with a series that is absent from over a quarter of the parts, or has under 32 points in them, as among thousands of series. `TestDevicesWithLatePointsThroughoutAddUp` is expected to fail.
