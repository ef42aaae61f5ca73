# Charts that waited for a dead control group were refused as overloaded

State: fixed

**Found by** a tester of 0.7.0, a model, in two of four runs on crowded cores. Those runs were not traced, so this is the cause that we could reproduce.

**How it showed.** Three of seven real nodes were killed, and with them the control group's quorum. Of 32 charts at once with a timeout of 1.5 s, 23 got `overloaded`, which names no ranges. That took no crowding.

**Cause.** A query that waits for a snapshot keeps its place until it seems to hang, after 0.3 s and more on a slow host. On full cores it never seems to. Those behind it are judged after a sixth of their timeout, and so before that.

**Fix.** It is an outage while queries wait for the control group, and half of its replicas are down by the gateway's own pings. No wait counts as a debt then.
A gateway that has yet to reach that verdict still goes by the waits. Beside 40 busy loops on two cores, that was so in 2 of 8 bursts that came 3 s after the nodes were paused, and in none of 4 after they were killed.
Counting nodes that are only quiet would be sooner, but a flood makes pings late too.

**Test.** `TestChartsThatWaitForADeadControlGroupAreNoOverload`, which fails under `dead-control-is-debt`.

**Cost.** A look at the table of liveness when a query asks for its turn while another reads a snapshot.
