# A disk from when the cluster had one node overruled the other two

State: fixed
Covers: old_disk_of_first_node

**Found by** a tester who looked for lost data, a model, on real processes.

**How it showed.** The first node of a grown cluster got back its directory from before the growth. It was ready in milliseconds, served charts that lacked up to 1,150 points, and took the lead of
every group from the healthy nodes. `status` stayed green.

**Cause.** A sole voter waited only for the nodes that its own old topology named, which were none. It then won every election, and Raft's followers do not compare what they have already committed.

**Fix.**
- A sole voter stays under the restart rule, and serves no read, for 1.5 s after its node starts, and for as long as a node that its topology lacks has called. Such a call, or a topology that it did not
  commit, puts it under the rule again.
- A node that has never had a fellow member does not open while its seeds name others and none answers.
- A peer with a later membership proves that the disk is old. The replica then drops its data, and the node opens again, as its caches may hold the false history.
- No node adopts a topology that lacks one of its members, unless an override made it.
- Whatever the cause, a follower that contradicts its leader, or a leader that lacks an entry of the cut, stands aside. It serves nothing, its node deletes no file of that group, and `status` names it.

**Tests.** `TestFirstNodeGetsBackItsDiskFromWhenItWasAlone`, `TestFirstNodeGivesUpTheHistoryThatItMadeAlone` and `TestGroupBehindTheCutServesNothing` fail on 0.4.0.
`TestDiskFromWhenTheNodeWasAloneWaitsForASeed`, `TestReplicaWithAnotherHistoryStandsAside` and `TestTopologyThatALoneNodeMadeIsNotLearned` fail without their safeguards.

**Cost.** A cluster of one node takes about 2 s to be ready after a restart, and waits if its seeds name absent nodes. Each write looks once more at the known cut, on its leader and on its gateway.

**Wrong guesses.** Greeting the seeds is not enough, as a first node's seeds may be only itself. Comparing terms is not enough either: both histories go on from one disk, and so use the same terms for different entries.
That is why an outgrown replica drops its data rather than let Raft mend its log. And a check of leaders once a second let writes carry a false log past the cut before it looked.

What is left is in [old_lone_disk_cut_off](old_lone_disk_cut_off.md).

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
