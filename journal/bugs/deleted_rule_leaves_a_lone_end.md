# A delete right after that of an alert's rule leaves a lone end

State: open

**Found by** a tester of the day's fixes, a model.

**How it showed.** Eight devices had an open alert. `rule delete` was followed at once by `admin delete` of everything, and each device was left with a 0 in `_alerts`. A whole restore is refused while those are there. With six seconds between the commands, nothing was left.

**Cause.** `rule delete` returns before the rule's open episodes are closed. Their ends are stored after the delete has erased their starts.

**Left to try.** Have `rule delete` wait for those ends, or store an end only while its start is still there.

**Test.** `TestADeleteRightAfterThatOfAnOpenAlertsRuleLeavesNoPoint`, which is expected to fail.
