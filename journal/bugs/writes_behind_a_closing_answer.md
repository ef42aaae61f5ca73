# Posts behind an answer that closed the connection vanished

State: fixed
Covers: posts_behind_still_lost_uncounted

**Found by** a tester of release 0.6.0.

**How it showed.** Of 20 posts in one segment, only the first was stored by a node that was crowded, starting or stopping. Nothing was counted.

**Cause.** Four places set `Connection: close` without looking at what had come. Two more closed a parked connection as idle with no last look, which a test confirmed.

**Fix.** An answer closes a connection only if no post lies behind its request. For net/http's connections one place decides that, whichever handler asked. net/http hides what it has read ahead, so each post is given to it in a read of its own. A stopping node waits for such connections. Where one must end all the same, its unread posts are counted as dropped.

Sending the header and serving on was the first idea. RFC 9112 forbids it, and a sender that does read would repeat those posts. Asking only whether the sender had closed would miss one that closes a moment later.

**Tests.** `TestACrowdedListenerClosesOnlyAfterTheLastPostThatHasCome`, `TestAStoppingListenerServesEachPostOfAConnection`, `TestAParkedConnectionWithAnUnreadPostIsNotIdle` and `TestWritesThatAConnectionEndsBeforeAreCounted`, all seen to fail.

**Cost.** Two system calls for each request that net/http serves. A sender that always has another post under way keeps its connection on a crowded node.

**The first fix missed three ways** (`posts_behind_still_lost_uncounted`, found by its tester): a GET between the posts, whose answer met the reset; posts with absolute URLs; and those past the first read of a connection that its sender had asked to close. `TestEachPostThatASenderLeftIsServedOrCounted` was seen to fail.
Text with `POST /` in it also doubled the count, and made a large body slow to read. Only whole request lines are now counted, and only reads into net/http's buffer are cut.
