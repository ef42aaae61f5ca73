# A test of the page cache failed now and then

State: fixed
Covers: page_cache_test_flake

**Found by** a full run of CI on 10 cores.

**How it showed.** "direct is false, with 1 parks". Four copies of the test on two cores showed it within seconds, where 240 runs alone had not.

**Cause.** `cachestat` counted 7 pages of a range that began 7 pages before a 2 MiB boundary, and a moment later counted them all. So under load the kernel's count can pass over a large page. The read then took a turn at the disk that it did not need.

**Fix.** A count that is short, but not zero, is asked for again until it stops rising. The test is unchanged.

**Tests.** `TestWhatThePageCacheHasIsNotReadFromTheDiskUnlessTheCacheIsBounded`: three of four copies failed before, and 1,200 runs passed after, in the same set-up.

**Cost.** One more system call for a range that is partly cached.

**What went wrong.** We first blamed `RWF_NOWAIT`, and then pages that the host had reclaimed. Printing both calls' results ruled those out.
