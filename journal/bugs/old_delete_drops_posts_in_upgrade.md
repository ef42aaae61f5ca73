# Before version 6, an old delete dropped the posts that came during a restart

State: fixed

**Found by** the model that tested the fix of [earlier_delete_drops_left_writes](earlier_delete_drops_left_writes.md).

**How it showed.** That bug's case dropped 40 of 40 posts under a held upgrade, and in the restart that upgraded all nodes at once.

**Cause.** Such a checkpoint has only the last bar's index. A replica took that bar to name every point, and to be no older than its own start.

**Fix.** The floor passes an entry 65 s after a cut has covered it, in every release. So a bar behind the floor is at least that old, and keeps out no younger post.
Each replica of this release also notes the machine's uptime at its last bar.

**What was left.** Until the version has risen, a post is still dropped and counted if its gateway and all replicas of its group have restarted, those after a reboot or from release 0.6.0, the gateway [recalls no cut](delete_before_outage_drops_later_posts.md) from after the last bar, the post came before any of those replicas ran, and either it has waited over 65 s or the floor has not passed the last bar.

**Why no fix can close it.** Take two runs in which a gateway starts alone, takes a post whose sender leaves, and later meets replicas that have just started from checkpoints of 0.6.0.

1. Another series was deleted, and the replicas stopped, before the gateway started. The post must be stored.
2. The replicas still ran, cut off from the gateway. The sender gave up and deleted the post's series, which had no points, and then they stopped. The post must stay out.

If neither delete found a point, the checkpoints have the same index of a bar, no tombstone, and only a hash of the request. The gateway has seen the same in both. Release 0.6.0 keeps nothing else once its log is cut, and cannot be made to.
Only the files' times differ, and those are of a wall clock that may have been set since. So any rule either drops the first post or undoes the second delete.

A replica of this release keeps its record [in a file beside the checkpoint](held_restart_drops_unrelated_posts.md). Where that has an erasure, the erasure drops no post of other points.

**Cost.** None.

**Closed.** [Upgrades now roll only from cluster version 6](../dropping-old-versions.md#raising-it-to-version-6). So no cluster stays at version 5. The first start of the new program still finds only the last bar's index, which [now drops no post](../posts-in-doubt.md).

**Tests.** `TestACheckpointOfAnEarlierReleaseKeepsNoPostOut`, `TestAnOldErasureDropsNoPostOfARestart` and `TestAnOldErasureDropsNoPostOfALongOutage`.
