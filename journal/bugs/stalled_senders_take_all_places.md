# Stalled uploads took all connections

State: fixed
Covers: new (reached sooner since connections are bounded by memory)

**Found by** The tester of the fixes to limits..

**How it showed.** With 2,800 stalled bodies on a node of 256 MiB, another client's write, chart and `/health` each took 29 s.

**Cause.** A connection was at work from its header on, so none could be closed to make room.

**Fix.** It counts as waiting while the node waits for its body. If all places are taken, the one that has been silent longest, and for 1 s, is closed.

**Tests.** `TestAStalledBodyGivesWayAndOneThatWasReadDoesNot` failed without the fix.

**Cost.** On a node with no free connection, an upload that stalls for a second is disconnected. Places have no share for each client, so thousands of senders that each trickle at the least allowed pace can still fill them.

Bodies that no handler reads are in unread_bodies_take_all_places.md.
