# Queries of a rare size can be refused too soon

State: partly fixed

**Found by** the model that wrote the [rule for refusals](../refusing-few.md#many-gateways), which it had to bound. What is left of that fault has been seen only in a model.

**How it shows.** Three long queries keep a gateway's places for a quarter of their timeout, and others wait behind them. Those get `overloaded`, though the cluster would answer them in time.
That took one waiter on 65 nodes, two on 33, and seven on any cluster.

**Cause.** A gateway cannot tell a few waiters from its share of a flood. So it goes by the class's debt alone once they are more than six, or once they times the cluster's nodes are over 64.
A rare class shows no rate, and so any wait of a sixth of the timeout counts as an excess.

**Fix.** The bound on nodes now counts only while the nodes report a queue of that class, or its queries have met one. A flood through all gateways shows there within a sixth of a timeout.
With 48 gateways a flood's p99 stays at 1.59 s, with the same refusals. With no bound on nodes it is 2.99 s. This was tried only in the simulation.

The bound of six stays, as it [ended a like fault on five real nodes](spared_queries_wait_for_one_place.md). Making that too depend on queues did not save the seventh waiter: by the time that the three have run, it seems to need over a third of its timeout.

**Tests.** `TestAFewWaitersOfARareSizeAreNotRefused` requires an answer for up to six waiters on up to 1,000 nodes, and is expected to fail for seven. `TestFloodFromDiskMakesNoWorkDearer` has the flood.
