# A leader's own entries hid that it lacked those of the cut

State: partly fixed

**Found by** a model that ran `TestLoneNodeBehindTheCutForNoKnownReasonServesNothing` on new seeds: 30013 and 30016.

**How it showed.** Only in the simulator. A lone node's log lacked entries that its cut named, and the file `0-cut-ahead`, which records that the operator accepted this, was removed. The node served, and `status` showed nothing.

**Cause.** Once a second, a leader's index is compared with the cut's. One that was behind took no request, but it still sealed, and so reached that index before the first check.

**Fix.** Upkeep goes by the same rule as requests.

**Still open.** In seed 30016 just one entry is lost, and the leader's first entry of its term takes that place. To see that, a group would have to check the cut before each election. That was not built: it would delay every start, for a case that takes the removal of both `0-synced` and `0-cut-ahead`.

**Tests.** `TestALeaderBehindTheCutDoesNoUpkeep` and seed 30013, both seen to fail. `TestLoneNodeOneEntryBehindTheCutServesNothing` is expected to fail.

**Cost.** None.
