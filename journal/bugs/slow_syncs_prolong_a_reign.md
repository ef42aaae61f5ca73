# On slow disks, a group that needs a reign takes no writes for half a minute

State: open

**Found by** a run with one replica down, one restarted, and syncs of 0.6 s.

**Cause.** The reign's steps wait for some thirty syncs in a row. After it, a write waits for nearly as many seconds as a post has.

**Fix.** None. [Two were tried](../slow-syncs.md), and gained nothing.

**Test.** `TestAGroupWithOneReplicaDownAndOneRestartedComesBackOnSlowDisks` is expected to fail a bound of 10 s, and must keep one of 45 s on its own seeds. Of 40 others on five nodes, 1007 and 1019 take 47 s.
