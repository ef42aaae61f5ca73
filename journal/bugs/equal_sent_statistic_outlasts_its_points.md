# A sent statistic that equals the rule's own outlasts its points

State: open

**Found by** the tester of [the record of sent statistics](sent_statistics_are_erased.md). No release has this bug.

**How it showed.** Thirty days of raw points were loaded with their right daily sums, as from an export. Ten days were then deleted, and all 30 sums stayed. The rule's own sums also stayed if they lay between two that a replacement or a rename had brought.

**Cause.** A window leaves the record of sent times only when its series differs from the rule's results. A restore of some series can also bring the older record back.

**What is left to try.** Take back every window that has points, whether or not anything differs.

**Found with it, and the other way round.** Statistics that are renamed without their raw points, from one rule's series to another's or to another device, do not count as sent. The next change of the rule erased 20 of 20, which 0.7.0 kept. A rename should mark as sent what it takes away from its source. That has no test yet.

**Test.** `TestASentStatisticThatEqualsTheRulesOwnFollowsItsPoints`, which is expected to fail.
