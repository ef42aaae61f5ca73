# A joiner that died crippled a cluster of one node

State: fixed
Covers: new

**Found by** the tester of the fixes to copies and removals, a model, on real processes.

**How it showed.** A second node died as it joined, before it voted. The first refused bulk writes and seals for good, refused to remove the joiner, and served nothing after its next restart.

**Cause.** The joiner kept its place in the layouts, as no other node could take it. It counted as a member, so files needed two copies. A drain needed three other nodes.

**Fix.** The warden takes a group's second place back from a dead node that does not vote. A cluster that runs on one node does not count dead joiners, and a dead node with no replicas can always be drained.

**Test.** `TestLoneNodeGoesOnWithoutAJoinerThatDied` failed in all eight seeds without the fix. Half of them remove the joiner, and half bring it back.

**Cost.** Bulk writes and seals still fail until the joiner counts as dead. The rest is [lone_restart_beside_dead_joiner](lone_restart_beside_dead_joiner.md).
