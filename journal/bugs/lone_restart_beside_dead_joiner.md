# A cluster of one node stops if its first joiner dies at the wrong time

State: open
Covers: new

**Found by** the fixer of [lone_node_with_dead_joiner](lone_node_with_dead_joiner.md), a model, as what that fix leaves.

**How it shows.** A joiner dies, and the first node restarts before `--dead-after` has passed. It serves nothing until the joiner is back or is overridden. A group in which the joiner had begun to vote stops at once, as it has one of two voters. Nothing is lost.

**Cause.** The restarted node's disk could be a copy from just before the joiner began to vote. The joiner may then be the only one that knows of later members and writes. This is the restart rule, as in [K18](known_k18_restart_beside_dead_node.md).

**Test.** `TestLoneNodeRestartsJustAfterItsJoinerDied` is expected to fail. It also checks that an override ends the wait.
