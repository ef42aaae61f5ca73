# Before version 6, a restart made an unrelated delete drop posts

State: fixed
Covers: held_restart_drops_unrelated_posts

**Found by** a tester, a model.

**How it showed.** Under a held upgrade, posts lay in a paused node, another series was deleted, and one node restarted. 56 of 100 posts were dropped, and counted.

**Cause.** No such checkpoint has the record of bars, so a replica that starts takes its last bar to name everything. It never asked the replicas that knew better.

**Fix.** It asks them from its start on, and before it refuses a post. It takes the record of any that has come as far as its checkpoint. So the record outlasts restarts in turn.
That alone left the script failing: with a third replica paused, the restart ends in an override, which has all replicas load a checkpoint. So each also keeps its own record then, by the same rule.

A restart of all replicas together still dropped 200 of 200. So each writes its record to a file whenever it takes such a checkpoint. The file has a hash of that checkpoint and counts for no other, so neither an old disk nor an override can outdate it.

**What was left.** The post is still dropped if no replica that answers has the record. That is so if each ran an earlier release when it took its checkpoint, for which [no fix is possible](old_delete_drops_posts_in_upgrade.md).
It is also so if all restart together and none has a file that fits: it is not synced, and is not written for a checkpoint that came from a leader or a split. To close that, the record must be inside the checkpoint, as it is from version 6.

**Were all losses counted?** A tester saw fewer counted than lost in two runs, of which no script is left. Four new runs had about 3,300 posts each, with pauses, deletes and orderly restarts under a held upgrade, two of them beside 0.6.0.
They lost 11, 20, 45 and 0. The metrics showed only 0, 1, 35 and 0 at the end, as they restart with their node, and a stopping node counts its last drops after any reading. The logs had 26, 31, 57 and 1, and on no node fewer than it lost: a post that is given up may have been stored.
A run with `kill -9` lost 6 that nothing counted, all sent within 50 ms of their node's death. Either would explain the tester's runs, but neither is shown to be their cause.

**Cost.** A new call between replicas, which is repeated each minute while none has the record. Before version 6, each checkpoint of a group that has had an erasure is hashed, and has that file written, while no entry is applied.

**Closed.** [Upgrades now roll only from cluster version 6](../dropping-old-versions.md#raising-it-to-version-6). So the record is inside the checkpoint, and no post waits across the stop.

**Tests.** `TestAnErasureKeepsOutJustTheEarlierPostsThatItNames` and `TestAnUnrelatedErasureDropsNoPostWhenAllReplicasRestartInAnUpgrade`.
