# A write that had failed over undid a later delete

State: fixed
Covers: go_abandoned_attempt_undoes_delete

**Found by** the model that tested clients and connectors, in this round.

**How it showed.** Go clients failed over from a paused node and returned nil. A delete removed their points. The node woke, read the first attempts from its sockets, and stored all 30 again.

**Cause.** A node goes on with a write whose sender has left, and dates it from when it reads it.

**Fix.** The client marks its writes as awaited. After such a write's wait for its turn, the node asks the socket whether the sender has closed it, and if so drops the write. From there on the write carries a cut, by which a later delete is noticed.

**Tests.** `TestAWriteThatFailedOverDoesNotUndoALaterDelete`, on real processes, gave 20 points back without the mark. `TestAWithdrawnWriteIsNotStored` and `TestAHandlerSeesAtOnceThatItsPeerHasLeft` test the parts.

**Cost.** One `poll` for each write of the Go client.

**What went wrong.** Dropping every write whose sender has left would lose the points of devices that send and close. A close that the network delays is still unseen: see k9_write_lands_after_delete.
