# Rules skip devices in a placed cluster whose groups have split

State: fixed
Covers: placed_cluster_stops_rules_after_growth

**Found by** the simulation, once rules met splits and transfers in one run, and by a tester, a model, on release 0.7.0.

**How it showed.** After growth from three nodes to twelve, 5 of 128 alerts opened. Statistics counted 50 of 1,280 points, which then expired. `rule list` said `ok`.

**Cause.** A group took a device for its own only if the hash said so. In a cluster that places devices by a label, a split still doubles the modulus, but moves no device.

**Fix.** A group watches every device that has points there and is not arriving, and asks its map where it must know a home. The other users of the hash only follow a split by hash, which is right.
The first fix changed what a logged entry marks, so replicas of two releases would have expired different points. Marks now change with cluster version 8, at which every rule begins anew. So a cluster that was hit catches up, as far as its points remain.

**Test.** `TestRulesFindEveryDeviceOfAPlacedClusterThatHasSplit`, `TestAWatchOfVersion7MarksAsItDid` and `TestRulesMissNoWindowOrEpisodeUnderFaults/both`.
