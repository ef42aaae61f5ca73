# Before version 6, a restart made an unrelated delete drop posts

State: partly fixed
Covers: held_restart_drops_unrelated_posts

**Found by** a tester, a model.

**How it showed.** Under a held upgrade, posts lay in a paused node, another series was deleted, and one node restarted. 56 of 100 posts were dropped, and counted.

**Cause.** No such checkpoint has the record of bars, so a replica that starts takes its last bar to name everything. It never asked the replicas that knew better.

**Fix.** It asks them from its start on, and before it refuses a post. It takes the record of any that has come as far as its checkpoint. So the record outlasts restarts in turn.
That alone left the script failing: with a third replica paused, the restart ends in an override, which has all replicas load a checkpoint. So each also keeps its own record then, by the same rule.

**What is left.** The post is still dropped if no replica that answers has the record: all have restarted together since the erasure, or ran an earlier release at that time.
[A file beside the checkpoint](old_delete_drops_posts_in_upgrade.md) could mend only the former, and was not built.

**Tests.** `TestAnErasureKeepsOutJustTheEarlierPostsThatItNames` under `bars-regained`, and `TestAReplicaRegainsItsBarsOnlyFromOneThatHasComeAsFar` under `bars-lagging` and `bars-overridden`.
`TestAnUnrelatedErasureDropsNoPostWhenAllReplicasRestartInAnUpgrade` is expected to fail.

**Cost.** A new call between replicas, which is repeated each minute while none has the record.
