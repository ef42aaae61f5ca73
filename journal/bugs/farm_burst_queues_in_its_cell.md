# A burst on one farm is refused while other cells idle

State: open

**Found by** the [large target](../where-the-time-goes.md), with placement by a label.

**How it shows.** In a burst of 2,000 dashboards in 5 s, long ones of the popular farm wait for seconds, and some are refused.
In the simulation, six nodes of 18 are full, and 197 of 511 boards are refused while the other twelve do nothing.

**Cause.** A series is sampled by its holders, or by a gateway that has a copy. A farm's holders are all in its cell, and copies come only after hundreds of long charts.

**Fix.** In part. [Stripes](../stripes.md) put a farm's finished slices on ten nodes of three cells. On 18 the large target's burst no longer queued, but [formulas were refused](stripes_part_a_devices_fields.md).
The last day or two of a live series still lie in the cell, and so do sparse series until they merge into spans of 16 windows. [Helpers](../helpers.md) and [excerpts](../excerpts.md) could have spread those, and both lost at full size.

**Tests.** `TestABurstOnOneFarmsHistoryIsSharedByThreeCells` has what is fixed, and then a burst that 18 nodes could take, which is expected to fail. `TestABurstOnOneFarmIsNotRefusedWhileMostNodesIdle` has sparse series that were just sealed, and is expected to fail. It counts refusals and idle nodes in the simulation.
