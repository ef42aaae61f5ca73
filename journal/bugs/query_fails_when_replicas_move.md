# A query failed if all replicas of a group moved while it ran

State: open

**Found by** a tester (a model), on real processes.

**How it showed.** An aggregate and `states` read text from a slow store, while the three nodes with the group's replicas were drained. Both got 503 at their timeout: "the node has no replica of group 0".

**Cause.** A query takes a group's replicas from the topology that it read as its snapshot opened. Later rounds never learnt of newer ones.

**Fix.** None yet.

**Tests.** `TestAQueryFollowsReplicasThatMove` (internal/gateway) moves them under a chart and under an aggregate.

**Cost.** None.
