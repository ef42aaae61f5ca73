# Queries of a rare size can be refused too soon

State: open

**Found by** the model that wrote the [rule for refusals](../refusing-few.md#many-gateways), which it had to bound. What is left of that fault has been seen only in a model.

**How it shows.** Three long queries keep a gateway's places for a quarter of their timeout, and others wait behind them. Those get `overloaded`, though the cluster would answer them in time.
That takes one waiter on 65 nodes, two on 33, and seven on any cluster.

**Cause.** A gateway cannot tell a few waiters from its share of a flood. So it goes by the class's debt alone once they are more than six, or once they times the cluster's nodes are over 64.
A rare class shows no rate, and so any wait of a sixth of the timeout counts as an excess.

**Fix.** None. Without the bound on nodes, 48 gateways each spared a flood's first queries, and its p99 went from 1.4 s to 4.1. The bound of six [ended a like fault on five nodes](spared_queries_wait_for_one_place.md).
A gateway would have to know how many wait at the others.

**Tests.** `TestAFewWaitersOfARareSizeAreNotRefused` is expected to fail in those three cases. It requires an answer just below each bound.
