# Late points can be refused for good when the index is full

State: open
Covers: K39

**Found by** the project's records (K39).

**How it showed.** Points that each need a window of their own get 400 `no_room`, and most senders drop them. Nothing acknowledged is lost.

**Cause.** Each file takes memory in the index, and `--memory` bounds that.

**Fix.** None. Taking them would let one device fill every node's memory, and 503 would have senders repeat a batch for ever, and hold up their live points behind it. We keep the promise that protects the nodes.

**Tests.** `TestLatePointsAreTakenAtAnyAge` is expected to fail.

**Cost.** None.
