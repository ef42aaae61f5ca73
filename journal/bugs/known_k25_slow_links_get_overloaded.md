# `overloaded` where there is no overload

State: partly fixed
Covers: known_k25_slow_links_get_overloaded, K25

**Found by** the project's records (K25), and shown on real nodes by a tester, a model, whose part was limits.

**How it showed.** With links of 250 ms each way, an idle cluster refused 158 of 200 small writes.

**Cause.** The door took all of a write's time beyond 150 ms for a queue. The usual rate passes the limit only until 2 s of it are in flight, and such a write takes 1.5 to 3.5 s.

**Fix, for slow links.** While writes are late, a gateway pings three neighbours in turn (`liveness.Distance`). The steady part of a round trip is the quickest of three, less twice their spread. The door excuses eight such trips. The tester's script then stored 200 of 200.
A first try excused five, and pinged only when a write began. Writes take up to seven, and a door that has narrowed begins too few to keep the figure fresh.
`TestWritesBeginOverSlowLinks` then still failed on 2 seeds of 20. The door takes the writes in flight to be half way, and doubled their age, but those that share slow steps move in bunches. With the way no longer doubled, 40 seeds of 40 passed.

**Fix, for slow syncs.** A node measures the part of its log's writes that their size does not explain, at 1 MB/s. If that is over 100 ms twice in a row, and a peer's disk is slow too, its door excuses seven such syncs. It also takes back the narrowing that it did before it knew. A disk that writes have saturated has large writes, and gets no excuse.
With syncs of 600 ms, 30 seeds of 30 then had no refusal. Six syncs were too few for 5 of them. Some of those writes still pass their 4 s, and get `unavailable`.

**Fix, for syncs of 300 ms** (slow_syncs_still_overloaded, by the model that tested the fix above). On three real nodes, 48 of 256 light writes were still refused. The trickle of starved_host_gets_writes_refused.md hid that for writes of 200 points, but with 2,000 points 84 of 256 were refused.
A build that logged each write showed seven to twelve syncs for one. A write waits for its gateway's call to the control group that is under way, and that waits for the other gateways'. The simulations had one gateway.
The door excuses ten syncs. None of 256 such writes was then refused, and two got `unavailable` in the warm-up.
`TestSlowSyncsAreNoOverloadAtManyGateways` then still failed on half of its seeds beyond the first two. So the door excuses twelve, the most that was logged, and 39 seeds of 40 passed.
A trace showed why ten were too few. The microsecond that is taken off for each byte made syncs of 300 ms count as 194 to 290, so the excuse shrank just when the log's writes were large.
What smaller writes have shown now holds until a write is quicker, or under half of that is left once its size is taken off (`TestASlowSyncIsMeasuredByTheSmallerWrites`). With that, ten syncs passed 38 seeds of 40, and twelve all of them.

**Fix, for slow syncs elsewhere.** Pulses carry that measure. A gateway whose own disk is quick excuses them too, if two of its peers report slow ones.

**Fix, for charts on a starved host.** A deadlocked node refused charts in 4 of 88 runs of `deadlock-and-stop`, three of them in its first second. A chart waits 0.83 s for its turn, and a node that is short of cores takes up to 2 s longer to call a replica halted.
A replica that has stood still for one look of the watchdog *falters*, however starved the node is. Meanwhile its gateway begins to refuse no class of queries. This cause was read from the code: a simulated deadlock on a starved node refused no chart, with or without the fix.
An entry's bytes add a little to its patience, so halting takes three looks and not two, even on a quick host. With the fix, 20 deadlocks on two cores beside 8 busy loops broke no promise. At the old rate, that happens by chance two times in five.

**Still open.**

- Links whose delay varies as much as it lasts get no excuse, and only three neighbours are measured.
- A gateway that has no replica gets no pulses, and does not know that syncs are slow.

**Tests.** `TestSlowLinksAreNoOverload`, `TestWritesBeginOverSlowLinks`, `TestSlowSyncsAreNoOverload`, `TestSlowSyncsAreNoOverloadAtManyGateways`, `TestSlowSyncsElsewhereAreNoOverload`, `TestAFloodOnSlowSyncsIsStillRefused`, `TestAStarvedNodeSoonSeesAReplicaFalter` and `TestRequestsBehindAFalteringReplicaAreNoOverload`.
`TestUnevenSlowLinksAreNoOverload` is expected to fail, and was seen to, with 0 to 500 ms each way. With 75 to 300 ms and half the writes, none was refused.
`TestSlowSyncsAreNoOverloadAtAGatewayWithNoReplica` is expected to fail too: 107 of 173 writes were refused, and none through a node with a replica.

**Cost.** Seven pings a second from a gateway whose writes are late. Over slow links, a real flood may queue for up to five round trips more before it is refused, and on slow disks for twelve syncs. With syncs of 333 ms that is a write's whole time, so a flood then ends in timeouts. Each pulse has a byte more. A flood of queries at a node whose replica stands still is refused later, or times out.
