# A replaced directory that moved could stop its successor

State: fixed
Covers: new

**Found by** a model that read the fixes to members.

**How it showed.** A directory that had been replaced started at a third address, and reached only a node that had not met its successor. It outranked the successor, which would have exited when the two met.
That is an old disk that nobody asked for, and a loss if another disk of the group goes before it has caught up.

**Cause.** A move raised the run's era to the topology's version, and the era ranks above the directory's birth. Only older releases need that.

**Fix.** Once the cluster's version has risen, a move leaves the era as it is. Before that, the directory is refused if the topology shows the member at another address.

**Test.** `TestAReplacedDirectoryThatMovesUnawaresStaysOutranked` failed without the fix.

**Cost.** None.
