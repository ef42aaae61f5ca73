# A cluster of one node stopped if its first joiner died at the wrong time

State: fixed
Covers: new

**Found by** the fixer of [lone_node_with_dead_joiner](lone_node_with_dead_joiner.md), a model, as what that fix left.

**How it showed.** A joiner died, and the first node restarted before `--dead-after` had passed. It served nothing until the joiner was back or was overridden. Nothing was lost.

**Cause.** Any process that named the lone node as its seed made it a cluster of two, which waits for both nodes after a restart.

**Fix.** A node that is alone admits only its own seeds, so no other process can stop it.

**What stays.** Once the operator has restarted it with a joiner as its seed, it is a cluster of two, and waits like one. Its disk could be a copy from just before the joiner began to vote, and it would have the same files and hear the same silence. An override ends that wait, and loses nothing if the joiner never voted.

**Tests.** `TestALoneNodeAdmitsOnlyItsSeeds`, with the mutant `lone-admits-any`. `TestAnOverrideEndsTheWaitForAJoinerThatDied` checks the wait and its end.
