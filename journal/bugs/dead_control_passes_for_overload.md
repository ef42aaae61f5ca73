# Charts that waited for a dead control group were refused as overloaded

State: partly fixed

**Found by** a tester of 0.7.0, a model, in two of four runs on crowded cores. Those runs were not traced, so this is the cause that we could reproduce.

**How it showed.** Three of seven real nodes were killed, and with them the control group's quorum. Of 32 charts at once with a timeout of 1.5 s, 23 got `overloaded`, which names no ranges. That took no crowding.

**Cause.** A query that waits for a snapshot keeps its place until it seems to hang, after 0.3 s and more on a slow host. On full cores it never seems to. Those behind it are judged after a sixth of their timeout, and so before that.

**Fix.** It is an outage while queries wait for the control group, and half of its replicas are down by the gateway's own pings. No wait counts as a debt then.
A gateway that had yet to reach that verdict still went by the waits. Beside 40 busy loops on two cores, that was so in 2 of 8 bursts that came 3 s after the nodes were paused, and in none of 4 after they were killed.
Counting nodes that are only quiet would be sooner, but a flood makes pings late too.

So where messages are prompt, a refusal now needs no verdict. Once queries have got no cut for a twelfth of the refused one's timeout, or for 0.3 s, that one waits for a cut too. It is `overloaded` if one comes, and otherwise `unavailable`, with its ranges.

**Still open** where messages take over 25 ms, or cores are short. With the wait there too, a flood whose messages had filled the cores waited with it: 2,768 of 3,643 requests failed late, where 6% may.
A gateway cannot tell that flood from an outage until its pings do. `TestChartsNameTheirRangesAlsoWhereMessagesAreLate` is expected to fail.

**Tests.** `TestChartsThatWaitForADeadControlGroupAreNoOverload` and `TestChartsThatWaitForAJustPausedControlGroupNameTheirRanges`. The second fails under `paused-control-is-debt`.

**Cost.** A look at the table of liveness when a query asks for its turn while another reads a snapshot. While cuts are that slow, a refusal comes up to two of them later.
