# On busy nodes, a fleet's posts can stay late after a pause

State: open

**Found by** `TestAFleetCatchesUpOnNodesThatOthersKeepBusy`, when one more idle loop in each node gave seed 2 another history.

**How it showed.** Posts were late for 20 to 23 s after all nodes had paused for 10 s. Most seeds take about 9 s, and the limit is 20. Of seeds 1 to 60, six failed, and five on release 0.6.0.

The same loop made `TestAFloodThatCannotBeJoinedIsRefusedOnSlowSyncs` fail on seed 2, where 439 of 9,193 writes timed out at the control group. That fails one of 60 seeds in both builds, and belongs with [k16_k37_flood_ends_in_timeouts](k16_k37_flood_ends_in_timeouts.md).

**Cause.** Neither has been traced.

**Fix.** None. That loop watches offloaded objects, and now starts only in a cluster that offloads. This gives both tests their former histories, and mends nothing.

**Tests.** `TestAFleetCatchesUpOnBusyNodesWhateverTheSeed` is expected to fail.
