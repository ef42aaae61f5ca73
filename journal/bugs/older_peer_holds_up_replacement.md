# Beside a node of 0.4.0, the replacement of a hung node was not ready

State: fixed
Covers: new

**Found by** a model that fixed bugs, from a lead in the project's records.

**How it showed.** Of three real nodes, one ran 0.4.0. Another was stopped with SIGSTOP, and replaced by an empty directory at a new address. The replacement was not ready until the hung process was killed.

**Cause.** A node of 0.4.0 keeps its connection for as long as the hung machine's kernel takes the bytes. Its reports went there, and the replacement may not vote without them.

**Fix.** That release [no longer runs beside this one](../dropping-old-versions.md). Every release that does hangs up on a process that has lost its place.

**Tests.** `TestAHungNodeThatWasReplacedStopsWhenItWakes`, and `TestAHungNodeIsReplacedBesideAnOlderPeer`, which needs a program of 0.5.0 in `SHARDLINE_OLDER`.
