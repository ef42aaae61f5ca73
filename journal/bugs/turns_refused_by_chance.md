# Separate devices can be taken for series that take turns

State: partly fixed
Covers: new

**Found by** two testers, both models, in the new search for [series that take turns](../series-that-take-turns.md). One saw it in the independent history check, four times in eleven runs.

**How it showed.** Two devices with a dozen points each, at random times, were joined into one line on 25 days of 5,000, and their integral was up to half too low.

**Cause.** Few points fall into alternating bursts by chance, and any such shape counted as one line.

**Fix.** A family is joined only if it has 64 points, or three more hand-overs at a steady pace than others. Otherwise it is refused. With two such hand-overs, 1 day of 20,000 was still wrong.

Devices with late points were also refused or joined, since an overlap counted as a hand-over. [It no longer does](../series-that-take-turns.md#devices-with-late-points).

**Test.** `TestDevicesThatReportAtRandomAreNotTakenForOne` and `TestDevicesWithErasedSpansAndLatePointsAddUp`, which failed before.

## Still open

Devices that work at different times, such as two chargers, get the error on many days, where 0.5.0 added them up. One device whose tag changes while it is off has the same points.
Only the request can tell them apart, by `each` or by a subquery. `TestDevicesThatReportOnlyInUseAddUp` is expected to fail.
