# Removals and repairs waited for moves that could not end

State: fixed
Covers: remove_dead_node_hangs, remove_dead_node_never_ends, remove_dead_node_stops_splits, dead_joiner_cannot_be_removed, unreachable_joiner_blocks_repair, stalled_disk_blocks_removals

**Found by** models that tested recovery, growth and clients' histories.

**How it showed.** `admin remove` never ended for a node that died in a move or a split, for a fourth node that died as it joined, or beside a stalled disk. A joiner with a wrong address stopped the repair of a dead node.

**Cause.** One state held both what the operator wanted and what was alive, and any heartbeat counted as life. No move could be taken back, and stuck moves used up the limit for repairs.

**Fix.**
- A node is lost if, for `--dead-after`, it has been silent, has had a stuck disk, or could not be called. The control leader calls each node back until that has once worked at its address.
- A lost node that is active becomes dead. One that is draining stays so, and only the planner takes it for dead. A split does not wait for it.
- A node that is leaving a group may take a dead or draining one's place, which takes its move back.
- Dead nodes' replicas are rebuilt whatever the limit on moves. A copy to a node is given up when that is declared dead: the first try lacked this, and the script for the stalled disk still failed.
- `remove` names the group and the node that it waits for.

**Tests.** `TestRemovalOfANodeThatDiedInAMoveEnds`, which also passed 250 seeds, `TestRemovalOfANodeThatDiedInASplitEnds`, `TestAWalledJoinerHoldsUpNoRepair`, `TestAStalledDiskHoldsUpNoRemoval`, `TestAMoveIsTakenBack`, `TestADeadNodeIsReplacedWhateverTheLimit`.

**Cost.** One call to each node from each process that comes to lead the control group, and a field in heartbeats, which older releases ignore. A disk that stalls for `--dead-after` has its copies rebuilt elsewhere.

**Not covered.** A node that is walled off only after the leader has called it stays active until another process leads. Dead nodes' replicas are rebuilt meanwhile, but files that belong on it wait.
A node whose replica is stuck, and not its disk, is not given up either: the cause may be in the log, and would then take all three of its nodes.
