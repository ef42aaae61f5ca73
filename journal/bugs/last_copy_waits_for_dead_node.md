# A slice with one copy waited 15 minutes for a dead node

State: fixed
Covers: last_copy_waits_for_dead_node

Found by a tester of release 0.6.0, a model.

**How it showed.** A slice had two copies, as its third holder was full. One of the two died, and no copy was made although three nodes had space.

**Cause.** `Layout.Wanted` counted the holders that were not dead, and not those that had the file. Nor did the mover look again unless the topology changed.

**Fix.** `Wanted` is given the holders that are known to lack the file. While a node is awaited or short of space, the mover looks again whenever those change. Such a slice now also gets its third copy on a [stand-in](two_short_holders_stop_writes.md).

**Tests.** `TestTheLastCopyWaitsForNoDeadNode`, in which a whole zone is full so that no stand-in fits.

**Cost.** None to speak of.
