# A leader's own entries hid that it lacked those of the cut

State: fixed

**Found by** a model that ran `TestLoneNodeBehindTheCutForNoKnownReasonServesNothing` on new seeds: 30013 and 30016.

**How it showed.** In the simulator, and then on a real node. A lone node's log lacked entries that its cut named, and the file `0-cut-ahead`, which records that the operator accepted this, was removed. The node served, and `status` showed nothing.

**Cause.** Once a second, a leader's index is compared with the cut's. One that was behind took no request, but it still sealed, and so reached that index before the first check. If just one entry was lost, the first entry of its term was enough.

**Fix.** Upkeep goes by the same rule as requests. A lone node also compares each log with the cut before the group's election. That was thought to delay every start, but a sole voter already waits for the control group.

**Tests.** `TestALeaderBehindTheCutDoesNoUpkeep` and seed 30013, both seen to fail. `TestLoneNodeOneEntryBehindTheCutServesNothing`, under the mutant `election-hides-gap`.

**Cost.** None.
