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

**Still open.**

- A gateway whose own disk is quick, or that has no replica, does not know that the others' syncs are slow.
- Links whose delay varies as much as it lasts get no excuse, and only three neighbours are measured.
- On a starved host, a deadlocked node can refuse charts in its first second: 3 of 88 runs of `deadlock-and-stop`. A chart waits 0.83 s for its turn, and the node takes about 1 s to see that it has halted, which is the likely cause. In one more run it refused a chart 12 s after the deadlock, which was not traced. The writes that failed there are in starved_host_gets_writes_refused.md.

**Tests.** `TestSlowLinksAreNoOverload`, `TestWritesBeginOverSlowLinks`, `TestSlowSyncsAreNoOverload` and `TestAFloodOnSlowSyncsIsStillRefused`. `TestSlowSyncsElsewhereAreNoOverload` is expected to fail, and was seen to.

**Cost.** Seven pings a second from a gateway whose writes are late. Over slow links, a real flood may queue for up to five round trips more before it is refused, and on slow disks for seven syncs.

**On real nodes** (slow_syncs_still_overloaded, by the model that tested this fix). With 300 ms added to every sync of three nodes, 48 of 256 light writes were still refused, where 93 of 240 had been. At 200 ms none was. The simulation does not show it, and the cause was not traced.
