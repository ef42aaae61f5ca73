# A write that timed out can be stored after a later delete

State: open
Covers: K9

**Found by** the history check, whose writer waits 15 s after a failure to avoid it.

**How it shows.** A write's only copy is held up, its sender gives up and deletes those times, and the copy then arrives and is stored. `TestAWriteThatTimedOutUndoesNoDelete` shows it.
A copy of a write that had been stored is refused already, and so is a restore that has died, from cluster version 3 on.

**Cause.** A write has no end that the cluster knows of. There are two places where it can wait.

- **Before its node has read it,** in a proxy or in the socket of a paused node. It then has the same bytes, at the same moment, as a correction sent after the delete, which must be stored. Line protocol and remote write carry no ID or
  time of sending. So no node can refuse all of the one and none of the other.
- **Between that node and the leader.** Here a fix is possible, as the part says which index its node knew.

**What we tried.** For the second, a group refused every part that was sent before its latest erasure. On three real nodes, with one delete a second of other series, 414 of 666 small writes failed, against 0 of 834.
A node's known index is up to a heartbeat old, so each delete fails far more than the writes in flight. We took it out.

**Not built.** The node could send the part again with a fresh index, but steady deletes would then starve a large write. Or the leader could ask the node whether it still waits, as it does for a restore. That needs a table of
open writes on the main path, and deletes that wait for them. Either leaves the first place open.
