# A TLS close after a delete let an overdue write undo it

State: fixed

**Found by** a tester, a model, with real processes: 24 senders of four sizes posted to a node that was paused at a random moment.

**How it showed.** The posts lay in the node for 6 s, their points were deleted, and the senders then closed, as a proxy does at its own timeout. With TLS, 22 of 24 such posts were stored when the node woke.
Without TLS none was, nor any whose connection stayed open or was closed before the delete.

**Cause.** A request's time of arrival is when the kernel got the connection's last bytes. TLS closes with an alert, which is such bytes.

**Fix.** A listener with TLS notices the pauses of its process. If a connection was closed in one, its request counts as having come at the start.

**The cost.** Nothing tells that post from one that was sent after the delete, together with its close. Such a post is now dropped too, and counted, if its connection is older than the pause and a delete in the pause names one of its points. Nobody was told that it was stored.

**What stays.** A second request behind an unread one hides its arrival in the same way. That is stated among the assumptions, since refusing both would drop the live points of devices that never read an answer.

**Test.** `TestAnOverdueWriteUndoesNoDeleteThoughTLSClosesLater`.
