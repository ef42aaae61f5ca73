# Beside a node of 0.4.0, the replacement of a hung node is not ready

State: open
Covers: new

**Found by** a model that fixed bugs in the fourth session, from a lead that an earlier session had left.

**How it showed.** Of three real nodes, one ran 0.4.0. Another was stopped with SIGSTOP, and replaced by an empty directory at a new address. After 60 s the replacement still said "the replica of the control group is catching up", and every group had 2 of 3 replicas.
It was ready within a second once the hung process was killed.

**Cause.** A node of 0.4.0 looks up a peer's address only when it dials, and keeps its connection for as long as the hung machine's kernel takes the bytes. Its reports go there, and the replacement may not vote without them.

**Why it is not fixed.** The fault is in the older program, and this release has the fix. No newer node can close a connection between two other processes. To vote without the older peer's report would break the restart rule, and could lose writes.

**Test.** `TestAHungNodeIsReplacedBesideAnOlderPeer` is expected to fail, and was seen to. It also requires that the end of the hung process frees the replacement. It needs a program of 0.4.0 in `SHARDLINE_OLDER`, and is skipped without one, as in CI.
