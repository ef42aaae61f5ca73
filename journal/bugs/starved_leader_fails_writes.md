# Writes through other nodes failed while a leader was starved of CPU

State: fixed

**Found by** the independent check, [once](../runs/release-0.6.1.md#checks).

**How it showed.** A node ran for 3 ms in every 200. Three writes through others waited for a group that it led, and got `unavailable`.

**Cause.** Such pauses are too short to count as silence. A leader was otherwise judged by one echo, which that node answers whenever it runs. So it could keep its leads, while each step of a write waited for a pause.
That run's logs were gone, so this is inferred from its errors and from the simulator, where a single echo gives the same error at 16 seeds of 24.

**Fix.** The course of echoes of [lossy_leader_fails_writes](lossy_leader_fails_writes.md), which came after that run. With it 3 seeds of 200 still failed: a peer took the pauses that its pings had met for distance, which excused every course, so the node kept its lead or got it back. A quick echo now corrects that distance, and all 200 pass.

**What failed.** Real processes did not repeat the 503, even of 0.6.0. These are their slowest writes.

| Load | 0.6.0 | Now |
|---|---|---|
| The independent check, in 13 and about 16 starvations | Over 3 s | Under 2.5 s |
| Backfills, with pauses of 110 ms | 3.4 s | 2.4 s, or 3.0 s in a mixed cluster |
| Backfills, with pauses of 200 ms | 2.6 s | 1.9 s |

**Tests.** `TestNoWriteFailsWhileALeaderIsStarved`.

**Cost.** None beyond that fix's.
