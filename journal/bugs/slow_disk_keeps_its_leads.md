# A leader on a slow disk kept its leads

State: fixed

**Found by** a tester, a model.

**How it showed.** With syncs of 60 ms on one node, the median write through any node took 0.34 s in place of 0.07, and `status` found no problem. Only syncs of over 200 ms cost a node its leads.

**Cause.** That bound judges a single sync, so it must be high, or every hiccup would move the leads.

**Fix.** A second verdict goes by many syncs: see [failure-detection.md](../../docs/internals/failure-detection.md#whether-to-replace-a-leader). Both nodes of a pair reach it from the figure that pulses already carry.
It waits for cluster version 7, as a node of 0.6.1 would hand the lead straight back. A leader that is leaving its group still hands over to a slow node, or a move to slower disks would never end.

**Tests.** `TestALeaderOnASlowDiskHandsOverUntilThatIsMended`, `TestDisksThatAreAllSlowMoveNoLead` and `TestADiskIsSlowOnlyIfMostOfItsSyncsAreSlowerThanAnothers`.

**Cost.** The other nodes lead more groups meanwhile.
