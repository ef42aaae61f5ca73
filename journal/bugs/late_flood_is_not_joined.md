# A flood of late writes on slow syncs ends in timeouts

State: fixed
Covers: new

**Found by** the tester of the write path, a model. No release had it.

**How it showed.** `TestAFloodOnSlowSyncsIsStillRefused` failed on 8 seeds of 8: 63 to 625 of 9,000 writes got `unavailable` after up to 8 s.

**Cause.** For the sake of shuffled backfills, no late write of over 1,024 points was joined. So collectors that were 30 s behind lost the saving just when they needed it.

**Fix.** Such writes are joined if they begin in the same 5 s. A shuffled backfill's seldom do.

**Tests.** That test, and `TestLargeLatePostsAreJoinedOnlyWithThoseOfTheirTime`. The flood that 0.5.0 was tested with is back as `TestAFloodOfSmallWritesOnSlowSyncsIsStoredOrRefused`. It is still an overload on 2 seeds of 8.

**Cost.** None found. Loading a shuffled hour of `wide` on three shared cores took 69, 63 and 70 CPU-seconds before, 72, 71 and 74 with periods of 30 s, and 58, 65 and 67 with 5 s.

The line's own part is not mended: with writes that cannot be joined, on a cluster as slow as this one, its opening alone takes nearly 4 s. `heldBackInVain` then raises `quickest` on a write that had queued behind the opening, so the line aims at 2.7 s.
