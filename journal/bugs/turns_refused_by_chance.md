# Separate devices can be taken for series that take turns

State: partly fixed
Covers: new

**Found by** two testers, both models, in the new search for [series that take turns](../series-that-take-turns.md). One saw it in the independent history check, four times in eleven runs.

**How it showed.** Two devices with a dozen points each, at random times, were joined into one line on 25 days of 5,000, and their integral was up to half too low.

**Cause.** Few points fall into alternating bursts by chance, and any such shape counted as one line.

**Fix.** A family is joined only if it has 64 points, or three more hand-overs at a steady pace than others. Otherwise it is refused. With two such hand-overs, 1 day of 20,000 was still wrong.

Devices with late points were also refused or joined, since an overlap counted as a hand-over. [It no longer does](../series-that-take-turns.md#devices-with-late-points).

**Test.** `TestDevicesThatReportAtRandomAreNotTakenForOne` and `TestDevicesWithErasedSpansAndLatePointsAddUp`, which failed before.

## Devices that work at different times

Two chargers get the error on half of all days, where 0.5.0 added them up. It takes only that each works in a pause of the other. Another design asked that each fill half of those pauses, or that the family have no overlap where separate devices would have three.

One device whose tag changes while it is off has the same points as two, so this is a trade. These are days of 1,000, with sessions of 20 to 60 minutes:

| | As released | By filling alone | By filling or overlap |
|---|---|---|---|
| Two chargers, refused | 504 | 2 | 2 |
| Three, refused | 784 | 13 | 14 |
| One device that is on for 80% of the time, counted as two with no error | 0 | 1 | 0 |
| The same, on for 50% | 54 | 968 | 153 |
| The same, on for 20% | 361 | 965 | 964 |

0.5.0 counted all of these as two. The last design was on main for a few minutes, and was taken back: it turns errors into totals that are silently too high. It is `experiments/lost/turns-by-filling.patch`.

## Still open

Only the request can tell such devices apart, by `each` or by a subquery. `TestDevicesThatReportOnlyInUseAddUp` is expected to fail.
