# `overloaded` where there is no overload

State: fixed
Covers: known_k25_slow_links_get_overloaded, K25

**Found by** the project's records (K25), and shown on real nodes by a tester, a model, whose part was limits.

**How it showed.** With links of 250 ms each way, an idle cluster refused 158 of 200 small writes.

**Cause.** The door took all of a write's time beyond 150 ms for a queue. The usual rate passes the limit only until 2 s of it are in flight, and such a write takes 1.5 to 3.5 s.

**Fix.** The [line](../line.md) goes by how much the cluster stores, and lets a light load take any time. It needs no measure of links or syncs.

Release 0.5.0 measured both, and excused eight steady round trips and twelve slow syncs. That missed links whose delay varies as much as it lasts, and gateways with no replica, which get no pulses. Those measures are gone.

**Fix, for a cold start.** The line still refused in two ways.

- With delays of up to 250 ms, writes take about 2 s, and 8 seeds of 8 had 38 to 59% refused. The usual rate is a mean of 10 s, so after one second it showed a tenth of the load. Writes then waited, and those that wait do not count as usual. The light load's limit now allows for the meter's age.
- With up to 500 ms, 1 seed of 12 had refusals. In the two seeds that we traced, no write that we saw ended in time, so that test is of an outage. Its notices came over 0.6 s apart, the lane stood in between, and with a rate of zero nothing could wait. Each refusal kept it standing. A lane that stores nothing now lets a light load wait, which ends in `unavailable`.

Both pass 12 seeds of 12. The first is `TestWritesBeginOverUnevenLinks`.

**Fix, for one lucky write.** With up to 500 ms, 1 seed of 40 still had refusals. After 17 s in which all writes timed out, one was stored in 3.2 s. The lane took that for the cluster's rate, and its bound fell from 650,000 points to 10,000.
A lane whose quickest write takes over a second now lets a light load wait too. Seeds 1 to 60 pass, and `TestOneWriteThatTookSecondsIsNoRateToRefuseBy` scripts the case.
`TestWritesBeginOverUnevenLinks` had once failed 2 seeds of 40. Just before this fix it passed seeds 1 to 260, so we could not trace that.

**Fix, for charts on a starved host.** A deadlocked node refused charts in 4 of 88 runs of `deadlock-and-stop`, three of them in its first second. A chart waits 0.83 s for its turn, and a node that is short of cores takes up to 2 s longer to call a replica halted.
A replica that has stood still for one look of the watchdog *falters*, however starved the node is. Meanwhile its gateway begins to refuse no class of queries. This cause was read from the code: a simulated deadlock on a starved node refused no chart, with or without the fix.
An entry's bytes add a little to its patience, so halting takes three looks and not two, even on a quick host. With the fix, 20 deadlocks on two cores beside 8 busy loops broke no promise. At the old rate, that happens by chance two times in five.
Since [debt](../debt.md), a gateway sees by itself that its queries hang, and replicas no longer tell it that they falter.

**Tests.** `TestUnevenSlowLinksAreNoOverload` and `TestSlowSyncsAreNoOverloadAtAGatewayWithNoReplica` were the expected failures. The others are `TestSlowLinksAreNoOverload`, `TestWritesBeginOverSlowLinks`, `TestSlowSyncsAreNoOverload`,
`TestSlowSyncsAreNoOverloadAtManyGateways`, `TestSlowSyncsElsewhereAreNoOverload`, `TestAFloodOnSlowSyncsIsStillRefused` and `TestRequestsBehindThoseThatHangAreNoOverload`.

**Cost.** Where every write takes seconds, a gateway needs up to a minute to reach its rate after a flood or a steep rise of its load. A flood of queries at a node whose replica stands still is refused later, or times out.
