# A cluster of one node stops if its first joiner dies at the wrong time

State: open
Covers: new

**Found by** the fixer of [lone_node_with_dead_joiner](lone_node_with_dead_joiner.md), a model, as what that fix leaves.

**How it shows.** A joiner dies, and the first node restarts before `--dead-after` has passed. It serves nothing until the joiner is back or is overridden. A group in which the joiner had begun to vote stops at once, as it has one of two voters. Nothing is lost.

**Cause.** The restarted node's disk could be a copy from just before the joiner began to vote. The joiner may then be the only one that knows of later members and writes. This is the restart rule, as in [K18](known_k18_restart_beside_dead_node.md).

**Why no fix is safe.** Take two runs in which the layout names a joiner that does not yet vote. In the first, the joiner dies and the node restarts. In the second, the node's directory is copied at that moment,
the joiner comes to vote, writes are acknowledged, and the copy is started while the joiner is down. The node has the same files in both and hears nothing in both.
If it served in the first run it would serve old data in the second, where the restart rule promises that it waits. A mark on the disk, such as one of a clean stop, is copied with it.
Once the joiner votes, the group has one of two voters, and the joiner may have been made the only one by an override that this node has not heard of.

Taking the place back sooner than `--dead-after` would shorten the first window and not close it. It was not tried, as a slow joiner would lose its place again and again.

**Test.** `TestLoneNodeRestartsJustAfterItsJoinerDied` is expected to fail. It also checks that an override ends the wait.
