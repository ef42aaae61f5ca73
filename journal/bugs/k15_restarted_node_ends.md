# A killed node once ended by itself when it was started again

State: open
Covers: K15

**Found by** the history check's overloads, once, on a build before `45c8f5f`. Its log was lost.

**Cause.** Not known. The old process may still have held `LOCK` or a port, another program may have taken the port, or it was the cache's panic that `bccffb7` fixed. It may well be gone.

**Fix.** None was tried.

**Tests.** `TestLargeAKilledNodeStartsAgainAfterAFlood`, behind the tag `large` (docs/history-check.md), repeats the fault. It was never run, so it was not seen to fail.

**Cost.** None.
