# Separate devices that report at times of their own were refused a total

State: fixed

**Found by** the models that fixed and tested [rotating_tag_counts_twice](rotating_tag_counts_twice.md). Release 0.6.0 gave these totals rightly.

**How it showed.** Four devices reported for a day, at random times, or evenly staggered with no outage. Their merged `integral` was refused.

**Cause.** Series were added up only if they [reported side by side](../series-that-take-turns.md). These have the very points of one device whose tag changes at random, or rotates.

**Fix.** [Labels decide](../totals-by-labels.md), and points play no part.

**Tests.** `TestALargeFleetGetsItsTotalWhateverItsClocks` and `TestLinesEqualTheModelHoweverTheyAreStoredAndAskedFor`.
