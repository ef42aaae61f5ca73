# At cluster version 5, the lockout of an order to follow outlasts the upgraded nodes

State: fixed

**Found by** the model that fixed [the same fault for restores](lockout_outlasts_only_new_node.md). It was [then shown](../runs/suspicions-0.6.1.md) on real processes.

**How it showed.** The only upgraded node of three was killed as `standby follow` began, and came back as 0.6.0. On the third try, writes still got 503 a minute later. They were taken 32 s after that node's next upgrade.

**Cause.** An order to follow keeps writes out while it checks that the cluster is empty. It does so from version 5, at which nodes may still run release 0.6.0, and that ends no lockout.

**Fix.** A cluster begins to follow only once every member runs this release. Without the lockout, the order would [erase a racing write](follow_erases_racing_write.md).
Waiting for version 6 lost, as a site must be able to go back to following while its upgrade is held.

**Tests.** `TestNoClusterBeginsToFollowWhileANodeWouldEndNoLockout`, under `follow-mixed`.

**Cost.** An upgraded node refuses a first `standby follow` during the rolling restart. After an order that failed, one upgraded node must run for 40 s before all go back to 0.6.0. Otherwise `standby promote` lets writes in, as their error says.
