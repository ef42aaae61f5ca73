# With one node down, the restart of another stops their groups

State: partly fixed
Covers: known_k18_restart_beside_dead_node

**Found by** argument and by the simulation when the restart rule was made. A tester, a model, showed it on real processes.

**How it shows.** One node of three is down, and another restarts with a sound disk. Requests fail until the first returns, or an operator overrides it. No answer is wrong.

**Cause.** The restarted node cannot tell that its disk is not an old copy. If it is, the node that is down may be the only one with an acknowledged write.

| Case | State |
|---|---|
| One replica is down, and another restarts | Open. To go on would risk that write. `TestRestartBesideADeadNode` is expected to fail |
| A voter loses its disk while a dead node is listed as leaving | Open, as that node may be the only one that knows the latest membership (consensus seed 19468). One that an override has removed is no longer waited for: `TestHeirRestartsJustAfterAnOverride` |
| A cluster of one node admits a joiner that never comes, and restarts | Fixed. A joiner gets no place in such a cluster until its first heartbeat: `TestLoneNodeRestartsWithoutAJoinerThatNeverCame`. One that came and then died loses its place once it counts as dead: see [lone_node_with_dead_joiner](lone_node_with_dead_joiner.md) |
| A cluster of one node has a damaged log or `topology` | Open. There is no other copy to check it against |

**Cost of the fix.** While a joiner of a one-node cluster has not come, other joiners wait too, for `--dead-after` at most.
