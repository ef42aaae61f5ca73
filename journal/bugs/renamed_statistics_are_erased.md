# Statistics that are renamed without their raw points are erased

State: fixed

**Found by** the tester of [the record of sent statistics](sent_statistics_are_erased.md), a model. No release has this bug.

**How it showed.** Daily sums were renamed to another turbine, or from a deleted rule's measurement into a live one's. The rule's next change erased 20 of 20. Episodes went the same way.

**Cause.** A rename counted points as sent only if their old name was no rule's. Any other result passed for one of the new name's source, which had no points.

**Fix.** They count as sent unless the same rename takes their source to the new name's. See [whose a result is](../sent-results.md).

**Test.** `TestResultsThatAreRenamedWithoutTheirPointsOutlastAChangeOfTheirRule`.
