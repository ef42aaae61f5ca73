# Separate devices that report at times of their own are refused a total

State: open

**Found by** the models that fixed and tested [rotating_tag_counts_twice](rotating_tag_counts_twice.md). Release 0.6.0 gave these totals rightly.

**How it showed.** Four devices reported for a day, at random times, or evenly staggered with no outage. Their merged `integral` was refused.

**Cause.** Series are added up only if they [report side by side](../series-that-take-turns.md). These have the very points of one device whose tag changes at random, or rotates.

**Fix.** None. Adding them up would count such a device several times, with no error. The refusal says how to ask for either meaning.

**Tests.** `TestDevicesThatReportAtTimesOfTheirOwnAddUp` is expected to fail.

**Cost.** None.
