# A TLS close or a second request after a delete let an overdue write undo it

State: assumption

**Found by** a tester, a model, with real processes: 24 senders of four sizes posted to a node that was paused at a random moment.

**How it showed.** The posts lay in the node for 6 s, their points were deleted, and the senders then closed, as a proxy does at its own timeout. With TLS, 22 of 24 such posts were stored when the node woke.
Without TLS none was, nor any whose connection stayed open or was closed before the delete.

**Cause.** A request's time of arrival is when the kernel got the connection's last bytes. TLS closes with an alert, which is such bytes. So is a second request behind an unread one.

**Fix.** The listener notices the pauses of its process. If a connection's last bytes came in one, and may not be the request's own, the request counts as having come at its start.
The express path sees whether more bytes follow. net/http hides that, so all its requests of a pause count so.

**The cost.** Nothing tells that post from one that was sent after the delete. If a delete in the same pause names one of its points, such a post now gets 503 too. It is dropped and counted if its sender has left. Nobody was told that it was stored.

**Taken back.** That dropped corrections on a guess. [A post in doubt is now stored](../posts-in-doubt.md), so a request counts as having come with its connection's last bytes.

**Tests.** `TestADeleteKeepsOutJustTheEarlierPostsOverTLS` and `TestADeleteKeepsOutJustTheEarlierPostsOfAPause`.
