# A former store that was gone blocked a take-over

State: fixed
Covers: removed_store_blocks_take_over

**Found by** a model that tested release 0.6.0.

**How it showed.** `--take-over` failed each time, for a store that nothing needed. It also failed once backups had been made in the parent of the offload directory.

**Cause.** It claimed every listed store, with the checks of a new one. It also added its entry before its last probe.

**Fix.** All checks come first, and the nodes are probed with a trial object. A former store that fails is passed over if no group names it, and forgotten after a day. No first backup may lie around the offload store, and one that does blocks nothing.

**Tests.** `TestAFormerStoreThatIsGoneBlocksNoTakeOver`, `TestARefusedTakeOverLeavesTheStoreAsItWas` and `TestBackupsAroundTheOffloadStoreGoOnButNoneBegin`, each under a mutant.

**Cost.** The earlier probe waits for the cluster's version.

**What went wrong.** Forgetting the store in the take-over itself would have raced with an upload to it. The trial's random number also moved `TestNeighbouringOffloadedSeriesShareTheirRequests` to 13 requests, of 12 allowed. A node took its first answer, the quickest of several, for the median, and hedged the rest. That now begins at 40 ms or more.
