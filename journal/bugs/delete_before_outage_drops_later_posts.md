# A delete shortly before an outage dropped posts that came after it

State: fixed

**Found by** the model that tested the fix of [earlier_delete_drops_left_writes](earlier_delete_drops_left_writes.md).

**How it showed.** 40 devices were emptied, and 3 s later all five nodes were killed. One returned, and the devices posted to it and closed. Three more returned 10 s later, and 8 posts were dropped.

**Cause.** A bar's age stands still while no replica runs, unless the node that logged it answers on the same boot. The gateway had known a cut that covered the delete, but only in memory.

**Fix.** Each node writes its latest cut to the file `cut` once a second. Its next process dates writes by that, until it has heard one itself.

**Tests.** `TestAGatewayRecallsTheErasuresFromBeforeItsRestart`.

**Cost.** One small write a second on each node while the cut moves, with no sync.

**What failed.** We first held that only wall clocks could order such a post and its delete, and overlooked what the gateway had known.

**Closed.** A post was still dropped if the gateway had no such note, and all who knew the erasure's age had rebooted. [It is now stored](../posts-in-doubt.md), as `TestAPostIsStoredIfNobodyKnowsWhetherAnErasureCameFirst` checks.
