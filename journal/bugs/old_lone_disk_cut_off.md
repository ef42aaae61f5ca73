# An old disk that is a whole cluster by itself is believed while no other node reaches it

State: partly fixed
Covers: old_lone_disk_cut_off

**Found by** the fixer of [old_disk_of_first_node](old_disk_of_first_node.md), a model, as what that fix leaves.

**How it shows.** A node gets back a directory from when it was the only voter. All other nodes are down or cut off from it. Also, its seeds name only itself, or the copy already lists other members,
as one from just after an override does. After 1.5 s it is ready. It serves old data, and the writes that it takes are lost when the others reach it. It then logs that, and catches up.
Old copies of all three nodes of a group, started together where no present member reaches them, are the same case.

**Cause.** All that the node can see is what a true cluster of one node sees at a restart. To refuse would stop every such cluster for good.

**What was tried.** Waiting for a seed ends it for a node that has never had a fellow member and is given the cluster's seeds, as the manual asks. After an override, the seeds may name the lost nodes, so there it cannot wait.

**Fixed in part.** With no control leader, nobody called a first node that had no replicas, though the network was sound. Each replica of the control group calls it twice a second, if it is dead or the replica knows of no leader. The second condition alone failed in 4 seeds of 61, as an idle follower is slow to miss its leader.
After an override any node may have been alone, so they then call all that have no replicas. `TestFirstNodeGetsBackItsLoneDiskWithNoControlLeader` failed without that.

Nodes outside the control group make these calls too, if the node is dead or absent, or their last heartbeat failed. They may be the only ones that reach it.
In a cluster of more than 16 nodes, about 16 of them do in each period, chosen at random, so there a few survivors may be too slow. `TestFirstNodeGetsBackItsLoneDiskWithTheControlGroupAway` fails under the mutant `outsiders-silent`.

**Why it cannot be fixed where no node reaches it.** Take two runs. In the first, a cluster's only node is stopped, and is started a month later. In the second, its directory is copied at that stop, the cluster grows, and a month later the copy is started where no packet reaches it.
The process has the same files, flags and clock in both, and hears nothing in both, so it does the same in both. In the first it must serve, or no cluster of one node and no heir could ever restart. So it serves in the second.
What the cluster learned after the copy can reach it only through a flag or a packet. The flag is `--seed`, which is used, and which after an override names the same silent addresses in both runs.

**Test.** `TestOldLoneDiskThatNoPeerReaches` is expected to fail.
