# At cluster version 5, the lockout of an order to follow outlasts the upgraded nodes

State: open

**Found by** the model that fixed [the same fault for restores](lockout_outlasts_only_new_node.md). It was [then shown](../runs/suspicions-0.6.1.md) on real processes.

**How it showed.** The only upgraded node of three was killed as `standby follow` began, and came back as 0.6.0. On the third try, writes still got 503 a minute later. They were taken 32 s after that node's next upgrade.

**Cause.** An order to follow keeps writes out while it checks that the cluster is empty. It does so from version 5, at which nodes may still run release 0.6.0, and that ends no lockout.

**Fix.** None has been tried. Without the lockout, the order would [erase a racing write](follow_erases_racing_write.md). It could be refused until the upgrade is complete.

**Tests.** `TestWritesGoOnIfTheOnlyUpgradedNodeFailsInAnOrderToFollow` is expected to fail. It also requires that writes go on once the node is back. The simulator cannot run 0.6.0, so nodes that never look for a lockout stand in for it. The bug showed at 150 seeds of 150, and at none of 24 where they do look.
