# The longest tick for batches

Status: current. It adds a case to [pacing](pacing.md).

## The problem

No way in may be slower than in 0.6.1, but collectors, remote write and backfills [took 1.1 to 1.2 times its CPU](runs/writes-0.7.0.md). With more idle cores they took up to 2.4 times.
Profiles showed that nearly all of the excess was rounds: syncs, Raft's messages and wake-ups. The short tick was buying a wait of 20 ms for senders that had themselves buffered for a second.

## The rule

**A gateway needs the longest tick while most of its posts have 500 points or more, and enough of those come to share that tick.**

| Option | Verdict |
|---|---|
| Batches wait for a long tick of their own, beside the short one | Not built. Leaders and covers would still not pause to share a sync, so a backfill would gain nothing |
| A tick of 48 ms | One run of collectors took 1,425 ns a point, against 1,326 at 96 ms and 1,298 in 0.6.1 |
| Going by most points, and not most posts | One backfill would slow the posts of a whole fleet |
| Batches begin at 1,025 points, like large writes elsewhere | `thin` devices in requests of 1,000 lines, which is Telegraf's default, stayed at 2.6 times |
| **From 500 points, by most posts** | Chosen |

## Measured

`waysin -tls -cores 1` had three nodes and the senders on two cores of a very busy host, three times in turn, with points read back. Live runs have `-steady -even`, last 12 s, and count a last seal.

| ns of CPU for a point | 0.6.1 | Before | Now | Median waits in ms, likewise |
|---|---|---|---|---|
| Collectors: `-fleet lines -devices 8000 -each 100` | 1,277; 1,131; 1,243 | 1,916; 1,847; 1,892 | 1,258; 1,180; 1,180 | 84; 20; 81 |
| `-devices 4000 -each 27 -format remote1` | 2,263; 2,437; 2,243 | 4,008; 3,789; 3,703 | 2,437; 2,238; 2,245 | 88; 29; 87 |
| `-fleet thin -devices 90000 -each 1000` | 3,522; 3,275; 3,319 | 8,544; 7,626; 7,904 | 3,608; 3,257; 3,338 | 75; 12; 77 |
| `-fleet scada -devices 50 -backfill 80m` | 856; 869; 789 | 888; 961; 904 | **891; 933; 939** | |
| The same, half an hour earlier, with the first threshold | 857; 747; 814 | 830; 898; 939 | 767; 886; 835 | |
| 4,000 small posts a second, twice | | 4,011; 3,757 | 3,969; 3,817 | Before and now 30 |

**What it costs.** Batches wait as long as in 0.6.1 again. So do the small posts of a cluster in which any one gateway takes mostly batches, as it has one tick.

## What is left

**A backfill of `scada` still takes about 1.1 times the CPU.** Side by side on a core each, it took 905, 1,074 and 960 ns, against 836, 960 and 859. It writes 0.87 of the bytes.
Leaving its [rows](coded-rows.md) plain took 894, 903 and 927 ns against 964, 942 and 997, and wrote 314 MB against 265. That is worse than 0.6.1 in both, so they stay coded.

**Small posts** still spend idle cores, since their target of 20 ms at 10,000 a second needs the short tick. A round has no large part to remove. On a short tick, syncs and the log were 9% of a profile, the scheduler 10%, allocating and collecting 14%, and sockets with TLS about 20%.

**Collectors** are only level with 0.6.1 at the same tick. Of 7,600 samples, the leader's check has 240 more, for coding rows, and the log and the split have about as many fewer.
Seals make most of the garbage, and growing their lists by doubling would save about a seventh of it. That was not tried.

**Memory.** A node with 480,000 series had 143 MB live: 71 in their records and names, 10 in rosters and 44 in rows. Nothing there can go by a local change.
But two patterns for names, with a bounded repeat of all Unicode letters, had compiled to 2.5 MB each. The length is now counted apart, and they take 0.1.
