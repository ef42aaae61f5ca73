# A query failed if all replicas of a group moved while it ran

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** An aggregate and `states` read text from a slow store, while the three nodes with the group's replicas were drained. Both got 503 at their timeout: "the node has no replica of group 0".

**Cause.** A query takes a group's replicas from the topology that it read as its snapshot opened. Later rounds never learnt of newer ones.

**Fix.** When a task of any round has failed on all former members of a group, and that group now has a replica elsewhere, the query starts again, as one that a seal has overtaken does (internal/gateway/moved.go). Exports are unchanged: each of their steps reads the topology anew.

**Tests.** `TestAQueryFollowsReplicasThatMove` (internal/gateway) moves them under a chart and under an aggregate.

**Cost.** Such a query does its work twice, within one timeout.
