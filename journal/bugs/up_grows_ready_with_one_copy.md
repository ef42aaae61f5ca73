# `up` said `ready` for a grown cluster that had one copy

State: fixed
Covers: up_grows_ready_with_one_copy, up_growth_blocked_by_damaged_slice, up_interrupted_growth_keeps_old_size

**Found by** the model that tested the operator's tools in the second session.

**How it showed.** `up --nodes 1`, then `up --nodes 3`. At `ready` the first node was killed and its directory deleted, and the data was gone.

**Cause.** `up` waits until each node has caught up, which a node with no replicas has.

**Fix.** When it grows a cluster of fewer than three nodes, `up` also waits until every group and file has its copies. After a minute without progress it warns, with the problems that `status` lists, and goes on.

**Tests.** `TestAGrownClusterOutlivesItsFirstNodeOnceUpIsReady` failed without the fix.

**Cost.** That `ready` comes only after all data has been copied.

**What went wrong.** The fix of green_with_one_replica covered `/ready` and `status`, and missed this third way of saying the same. My first fix then made a stalled copy fatal, so that one damaged slice kept `up` from ever opening the directory. The tester of that fix found it, and `TestUpGrowsANodeThatHasLostASlice` failed on it. The next tester found that an interrupted growth left the old size on record, with which `up` then waited in vain. The size is saved before the new nodes start, and `TestUpKnowsItsSizeAfterAGrowthThatFailed` failed without that.
