# Charts that met a restart of all nodes were refused as overloaded

State: fixed

**Found by** the history check of a rolling upgrade, once, on a busy host.

**How it showed.** In the two seconds after all nodes had been killed and started, 29 charts got `overloaded`, where an answer or `unavailable` was due.

**Cause.** Probably this, as that run's logs were not kept. Nodes that start together are short of cores, so their messages are slow. That explained the queries' waits, so none counted as hanging, and those behind them made a debt. A gateway was excused after its own pause, but not after its own start.

We first suspected the new [ping to oneself](k16_k37_flood_ends_in_timeouts.md#a-node-pings-itself). With five real nodes on one core it was prompt at each of 3,108 refusals. So it is not the likely cause, and it is far harder to trip on real processes than in the simulation.

**Fix.** A gateway is in an outage until 2 s after the control leader has first answered it, also if it is starved.

**Tests.** `TestChartsThatMeetARestartOfAllNodesAreNoOverload`, in which two thirds of the charts were refused. Ten rounds of `check local --fault kill-all` on four cores did not show it.

**Cost.** A flood in those two seconds waits, and is refused only after them.
