# Merges after a backfill fill the disks, and live writes get 503

State: fixed
Covers: new

**Found by** the tester of storage, a model, after a backfill to 54% of disks of 700 MiB.

**How it showed.** Merges took the disks to 95%, and three live writes were refused.

**Cause.** A merge's inputs stay for over a minute, in which a small disk's whole history can be rewritten. Merges stopped at the very line at which writes do. Once the log had grown past that, they were allowed deeper, as purges must be.

**Fix.** Only a window with points to purge may do that. Other merges stop half a reserve sooner. One begins only if it leaves as much room as recent ones have taken, so together they use at most half of what is spare.

**Test.** `TestMergesAfterABackfillLeaveSpaceForLiveWrites`.

**Cost.** On a disk that is over a third full of unmerged history, merging it takes some minutes more. In the last half reserve of a disk, runs pile up unmerged.
