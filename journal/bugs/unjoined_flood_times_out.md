# On a very slow cluster, some of a flood of backfill gets `unavailable` in place of an early refusal

State: open
Covers: new

**Found by** the tester of the write path, a model, in the simulator.

**How it shows.** With syncs of 200 ms and cores that are 25 times too slow, some writes of a flood that cannot be joined wait 4 s or more for their 503. No confirmed point is lost.

**Probable cause.** See the end of [late_flood_is_not_joined.md](late_flood_is_not_joined.md).

**Tests.** `TestAFloodThatCannotBeJoinedIsRefusedOnSlowSyncs` is expected to fail.
