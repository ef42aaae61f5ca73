# Before version 6, an old delete dropped the posts that came during a restart

State: partly fixed

**Found by** the model that tested the fix of [earlier_delete_drops_left_writes](earlier_delete_drops_left_writes.md).

**How it showed.** That bug's case dropped 40 of 40 posts under a held upgrade, and in the restart that upgraded all nodes at once.

**Cause.** Such a checkpoint has only the last bar's index. A replica took that bar to name every point, and to be no older than its own start.

**Fix.** The floor passes an entry 65 s after a cut has covered it, in every release. So a bar behind the floor is at least that old, and keeps out no younger post.
Each replica of this release also notes the machine's uptime at its last bar.

**What is left.** Until the version has risen, a post is still dropped and counted if its gateway and all replicas of its group have restarted, those after a reboot or from release 0.6.0, the gateway [recalls no cut](delete_before_outage_drops_later_posts.md) from after the last bar, the post came before any of those replicas ran, and either it has waited over 65 s or the floor has not passed the last bar.
A checkpoint of 0.6.0 tells no more, so taking the post could undo a delete: it does not say what the delete named, or whether that came while the gateway was cut off with the post.

**Tests.** `TestAnOldErasureThatIsInNoCheckpointDropsNoPostOfARestart` fails under the mutant `bars-floor`. `TestAnOldErasureThatIsInNoCheckpointDropsNoPostOfALongOutage` shows the rest.

**Cost.** None.
