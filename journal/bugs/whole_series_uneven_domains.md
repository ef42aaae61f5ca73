# One node can store a whole series

State: open
Covers: whole_series_uneven_domains, K30

**Found by** the model that tested the core, and the project's records (K30).

**How it showed.** With failure domains of 3, 2 and 1 nodes, the last node had all 24 slices of a series. So does each node of three, and a node of four or five for a series of under four windows.

**Cause.** Each slice has three copies in three domains. A domain's only node must then have one of each.

**Fix.** None is possible without giving up the other promise. Two copies in one domain would let one rack's loss leave a single copy, and three nodes have no fourth place. We keep the promise that protects data.

**Tests.** `TestNoNodeHoldsAWholeSeriesInUnevenDomains` and `TestNoNodeOfThreeHoldsAWholeSeries` are expected to fail.

**Cost.** None.
