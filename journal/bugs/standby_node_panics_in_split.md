# Nodes of a standby panicked while groups split

State: fixed
Covers: standby_node_panics_in_split

**Found by** a model that tested release 0.6.0.

**How it showed.** Several ended at once with "index out of range".

**Cause.** A request named a group that the node's topology lacked, and the router looked up its replicas.

**Fix.** `route.ToLeader` waits until the node has heard of the group, which also covers transfers. A matcher first reads the latest topology. The other uses of the router take their groups from the topology of their own node, or check them against it.

**Tests.** `TestACallFindsTheLeader`, under `route-new-group`. `TestAStandbyOutlastsTheSeedsThatOnceFailed` keeps seed 44.

**Cost.** One read of the cut for each share of a round.
