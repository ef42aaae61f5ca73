# A new retention rule counted from a moment before it was set

State: fixed
Covers: new

**Found by** the independent history check. It sets a rule whose cut-off is a chosen time, and lifts it again, sometimes within a second.

**How it showed.** Each field of one device kept 4 points too many, which at its rate is a tenth of a second. That run's record was not kept, so the points' times are unknown. The test below gives the same signs.

**Cause.** A leader asked the clocks, and then read the rules. A rule that came between the two was logged with the earlier time, and its command returned. The gap is up to a second if a replica is silent, and longer while the control group is.
The next round would have taken those points within the promised minute. But if the rule was lifted first, they stayed for good. Release 0.5.0 has the same order.

**Fix.** The leader looks at the rules before and after it asks the clocks, and begins again if they differ. Asking the clocks last would be worse: a rule that had just been relaxed would go on deleting.

**Test.** `TestANewRuleTakesAllThatWasDueWhenItWasSet`. Without the fix, each of its six seeds kept 10 to 28 points that were due.
