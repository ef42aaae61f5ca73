# A write whose named token could not be checked was dropped if its sender had left

State: fixed
Covers: new

**Found by** the tester of reads, with senders that close at once, while two of three nodes were paused for 13 s.

**How it showed.** The writes with a node's own token were stored afterwards. Two with a named token were lost, and only one of those was counted and logged.

**Cause.** A write was kept only once its token had passed, and checking one needs the control group.

**Fix.** Such a write is read, gets its 503, and is kept with its token. It joins the line only once a check that began after its arrival has passed, and then only with the points in that token's scope.
Anyone can send a token that the node's copy lacks, so those writes are the first to go when memory is short, and are checked apart.

We first only counted the loss. Trusting the node's old copy would let in a revoked token. Holding the request until the check succeeds would use up the node's connections, as each such sender opens a new one.

**Tests.** `TestAWriteWhoseSenderLeftWaitsUntilItsTokenCanBeChecked`, `TestForgedTokensDisplaceNoKeptWrite`.
