# A delete shortly before an outage dropped posts that came after it

State: assumption

**Found by** the model that tested the fix of [earlier_delete_drops_left_writes](earlier_delete_drops_left_writes.md).

**How it showed.** 40 devices were emptied, and 3 s later all five nodes were killed. One returned, and the devices posted to it and closed. Three more returned 10 s later, and 8 posts were dropped.

**Cause.** A bar's age stands still while no replica runs, unless the node that logged it answers on the same boot. The gateway had known a cut that covered the delete, but only in memory.

**Fix.** Each node writes its latest cut to the file `cut` once a second. Its next process dates writes by that, until it has heard one itself.
Each replica also notes the machine's uptime at its last bar, which dates the erasures for a gateway that was away.

**Tests.** `TestAGatewayRecallsTheErasuresFromBeforeItsRestart` fails under the mutant `cut-recalled`, and `TestReplicasDateTheirErasuresAcrossARestart` under `bars-noted`.

**Cost.** One small write a second on each node while the cut moves, with no sync.

**What failed.** We first held that only wall clocks could order such a post and its delete, and overlooked what the gateway had known.

## What is assumed

A post is still dropped, counted and logged if all of these hold.

- An earlier erasure names one of its points.
- Its gateway has no note of that erasure. It was away then, or ended within about a second, or lost power before the file reached its disk.
- The node that logged the bar is off or has rebooted. No replica of the group has run since before the post came, and each has rebooted too, or ended before it had noted the bar.
- The post waited for the replicas for longer than the age that the log has for the erasure, which is at least half of its age when they stopped.

The nodes that run then have just what they would have if the delete had followed the post while the gateway was cut off. Only their wall clocks differ, and to trust those would let a wrong one undo a delete.
