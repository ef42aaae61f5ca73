# A sent statistic that equals the rule's own outlasts its points

State: fixed

**Found by** the tester of [the record of sent statistics](sent_statistics_are_erased.md). No release has this bug.

**How it showed.** Thirty days of raw points were loaded with their right daily sums, as from an export. Ten days were then deleted, and all 30 sums stayed. The rule's own sums also stayed if they lay between two that a replacement or a rename had brought.

**Cause.** A window left the record of sent times only when its series differed from the rule's results. And nothing had the rule look at a window that was sent after its points.

**Fix.** Whatever becomes sent is compared, and a comparison takes back every window that has points. See [whose a result is](../sent-results.md).

**Test.** `TestASentStatisticThatEqualsTheRulesOwnFollowsItsPoints`.
