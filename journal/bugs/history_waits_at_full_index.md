# History got 503 for minutes when the index was nearly full

State: fixed
Covers: history_waits_at_full_index

**Found by** an earlier session, as a lead. A later model reproduced it.

**How it showed.** On a node of 256 MiB, each request brought 5 or 25 devices with 45 fields, in 520 or 260 weeks. From a fullness of about 0.85, single requests got 503 for up to 111 s, and one still did when it was given up after 243 s. The node shared three cores with other work.
In the simulation, with one group, a request that fits waits 68 s. Nothing is lost if the sender repeats it, but the Go client gives up after half a minute.

**Cause.** Each such request leaves a file in every window, and near the limit those are merged at once to make room. Each merge replaces the window's whole table, and the old one stays in memory for a minute, for the snapshots that may read it. Once those pile up, `floorBehind` holds back the seals, and so the writes.
On a real node a request must also find all of its groups ready at once.

**What was tried.** Without `floorBehind`, no request of the test waited over 2.2 s. But nothing then bounds the memory of replaced tables, so it was not kept. A shorter wait for the floor would expire snapshots early.

**Fix.** Nothing is merged just to make room, and the tables of replaced slices can be [shelved](../manifests.md) like any other.

**Tests.** `TestHistoryIsTakenWithinHalfAMinute`.

**Cost.** None.
