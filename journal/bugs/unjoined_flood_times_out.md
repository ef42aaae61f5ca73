# On a very slow cluster, some of a flood of backfill got `unavailable` in place of a refusal

State: fixed
Covers: new

**Found by** the tester of the write path, a model, in the simulator.

**How it showed.** With syncs of 200 ms and cores that are 25 times too slow, 800 to 2,500 of 9,000 writes that could not be joined waited 4 s or more for `unavailable`.

| Cause | Fix | Failures left of 9,000 |
|---|---|---|
| The flood made pings late, which looked like an outage. The line then forgot what was under way, and let in another opening each 150 ms | An outage makes way only for the rate that was being stored | 50 to 377, with no such release at all |
| A write that had queued behind the opening was taken for the quickest possible, so the line aimed at 3 s | That counts only if little else was under way all its time | 0 to 630 |
| At a gateway that had been idle, 12 openings could wait, however fast they came | They may come over 4 s. After a refusal only one may wait | 0 to 50 |
| The false outage still put off the verdict | It excuses waits only while it makes way | 0 to 20 |
| The rate fell after a write had been let wait | None. It gets `overloaded`, as nothing of it is stored and the cluster works, but only after 8 s | 0 |

We had blamed the size of the opening. Without the false outage that is stored in time. The flood now stores about 1,050 writes, where one run stored 434.

**Cost.** In a true outage, a load that is much higher than the one before it waits in line, and its excess gets `overloaded`.

**Test.** `TestAFloodThatCannotBeJoinedIsRefusedOnSlowSyncs`.
