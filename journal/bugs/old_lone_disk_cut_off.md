# An old disk that is a whole cluster by itself is believed while no other node reaches it

State: open
Covers: old_lone_disk_cut_off

**Found by** the fixer of [old_disk_of_first_node](old_disk_of_first_node.md), a model, as what that fix leaves.

**How it shows.** A node gets back a directory from when it was the only voter. All other nodes are down or cut off from it, or it has no replicas and the control group has no leader to call it. Also, its seeds name only itself, or the copy already lists other members,
as one from just after an override does. After 1.5 s it is ready. It serves old data, and the writes that it takes are lost when the others reach it. It then logs that, and catches up.
Old copies of all three nodes of a group, started together where no present member reaches them, are the same case.

**Cause.** All that the node can see is what a true cluster of one node sees at a restart. To refuse would stop every such cluster for good.

**What was tried.** Waiting for a seed ends it for a node that has never had a fellow member and is given the cluster's seeds, as the manual asks. After an override, the seeds may name the lost nodes, so there it cannot wait.

**Test.** `TestOldLoneDiskThatNoPeerReaches` is expected to fail.
