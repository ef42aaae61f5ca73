# Separate devices were refused their total

State: fixed

**Found by** the independent checker, 224 times in three runs, after the fix of [seldom_on_device_counts_twice](seldom_on_device_counts_twice.md).

**How it showed.** A merged `time_weighted_mean` got 400 for 48 devices that one collector reads at random times, and for short ranges of four devices with erased spans.

**Cause.** The collector's times were nanoseconds apart, so they were not "the same". And only the points in the range counted, though the devices had reported side by side just before it.

**Fix.** Times within a millisecond, and a thousandth of the series' steps, are the same. A group that is in doubt is judged in up to three longer ranges of the same snapshot.
At first only steady series counted for beginning together, which left devices with many late points refused in every range. The checker then still met two refusals in each of two runs, on ranges of its whole history. So shared times also count if both series had points of their own since the last.

**Tests.** "Polled together at random" in `TestTheIntegralOfAFleetIsRightOrRefused`, `TestDevicesWithErasedSpansAndLatePointsAddUp` and `TestPointsAroundTheRangeShowSeriesToBeSeparateDevices`.

**Cost.** A refusal can read up to 33 million points first, twice. If those are out of reach, it is a 503.
