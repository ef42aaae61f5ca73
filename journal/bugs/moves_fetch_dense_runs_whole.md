# A move of devices fetches dense runs whole

State: fixed

**Found by** a tester of 0.7.0, a model, whose nodes went from 0.5 to 3.6 GB during a move.

**Cause.** A taker gathers about half a million points for each write, but asked for each run in one call. A run can have 32 million points, and its holder and the taker each kept several copies, unpacked.

**Fix.** `holder.Points` takes a range of ranks, and a taker cuts long runs into pieces of one write. That waits for cluster version 8, as an older holder would send the whole run for each piece.

Three nodes of 2 GiB had eight series of 10 million points in one week, and were then placed by a label.

| | Before | After |
|---|---|---|
| The fullest node, at rest and at its peak | 87 and 1,044 MiB | 84 and 327 MiB |
| Time | 84 s | 83 s |

**Test.** `TestATransferFetchesALongRunInPieces`.
