# A node goes by the version that it last heard of

State: fixed
Covers: token_changes_with_the_upgrade

**Found by** a tester of release 0.7.0.

**How it showed.** A node that was paused while the cluster's version rose from 6 gave 12,000 kWh for 2,000, and acknowledged stale markers that it dropped. A token from before the rise gave other answers after it.

**Cause.** What a request means depends on the version, and the node took that from its own topology, before it had read a cut.

**Fix.** A read goes by its snapshot's version. From version 8 on a token names that. An earlier token cannot, since older nodes must read it, so the topology records the version from which it rose to 8.
A node that believes the cluster to be at version 6 reads the cut before it skips a marker. Remote writes then cost a round trip more, until the version rises.

**What is left.** A cluster that rises from 6 to 7 has a node of 0.7.0, which has this bug itself. Its tokens from before that rise count as of version 7.

**Test.** `TestARequestGoesByTheVersionOfItsSnapshot` and `TestANodeAsksForTheVersionBeforeItSkipsAStaleMarker`.
