# A burst on one farm is refused while other cells idle

State: open

**Found by** the [large target](../where-the-time-goes.md), with placement by a label.

**How it shows.** In a burst of 2,000 dashboards in 5 s, long ones of the popular farm wait for seconds, and some are refused.
In the simulation, six nodes of 18 are full, and 197 of 511 boards are refused while the other twelve do nothing.

**Cause.** A series is sampled by its holders, or by a gateway that has a copy. A farm's holders are all in its cell, and copies come only after hundreds of long charts.

**Fix.** None. [Helpers](../helpers.md) that read the holders' pages were built and taken out, since sending a page costs nearly as much as sampling it.
Standing copies on the disks of idle cells could work, and would be a new kind of holder. Charts on the grid read far less.

**Tests.** `TestABurstOnOneFarmIsNotRefusedWhileMostNodesIdle` is expected to fail. It counts refusals and idle nodes in the simulation.
