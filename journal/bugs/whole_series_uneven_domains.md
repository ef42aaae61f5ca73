# One node can store a whole series

State: open
Covers: whole_series_uneven_domains, K30

**Found by** the model that tested the core, and the project's records (K30).

**How it showed.** With failure domains of 3, 2 and 1 nodes, the last node had all 24 slices of a series. So does each node of three, and a node of four or five for a series of under four windows.

**Cause.** Each slice has three copies in three domains. A domain's only node must then have one of each.

**Fix.** None is possible without giving up the other promise. Two copies in one domain would let one rack's loss leave a single copy, and three nodes have no fourth place. We keep the promise that protects data.
The two contradict each other: a slice that is spread over all three domains has a copy on the only node of one. No coding helps while history is to outlast two domains, since the third must then be able to give all of it.

**Tried.** With copies that span only two domains, no node of the six had a whole series. But `TestLosingAZoneFailsNoRequest` and `TestAReturningZoneIsReadyOnlyOnceAllIsSpread` failed, in each of their three faults.
Moving one sealed window of each series instead was not tried. It would still leave that window with one copy after the loss of one domain.

**Tests.** `TestNoNodeHoldsAWholeSeriesInUnevenDomains` and `TestNoNodeOfThreeHoldsAWholeSeries` are expected to fail.

**Cost.** None.
