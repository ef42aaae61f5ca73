# A removal or a move gave up the last sound copy

State: fixed
Covers: known_k1_remove_takes_last_copy, known_k5_remove_in_upgrade_loses_slices, K1, K5

**Found by** reading the journal, and then shown by a model that tested the known bugs.

**How it showed.** The three holders' copies of a slice rotted while a drained node had a good one. `remove` let that node go. During an upgrade from 0.3.0 it also let go of nodes with the only copies of 11 slices.

**Cause.** Holders confirmed a copy by its size, or for a move by their table in memory. Before version 3, `remove` trusted a count from old audits.

**Fix.** A holder confirms only a copy that it has read in full since the removal was first asked for, or since the surplus copy became due. The reads go on between requests, and the node that is asked remembers when the removal began,
so no timeout limits a file's size. The weak check is gone. The new call fails on an older release, which therefore confirms nothing.

Waiting for the cluster's version was rejected: a dead member holds that back, and could then never be removed. Only the leaders and holders must have been upgraded.

**Tests.** `TestTheLastSoundCopyIsKept`, `TestADropWaitsForCopiesThatWereRead`, `TestRemovalEndsOnSlowDisks`, `TestRemovalInAnOlderClusterAsksTheDisks`. The last replaces the test of the weak check.

**Cost.** Each moved file is read once more by its three holders. To remove a node that does not answer, every node reads all its slices, at the speed of [a start's check](known_k2_ready_over_damage.md).
In an upgrade, removals and the dropping of surplus copies wait for the nodes concerned. An old program that is asked to remove a node still uses its own check, if the leaders are old too or the version is 0.3.0's.

**A wrong guess.** One time for a whole batch of drops would have moved on with each new file, so a large one might never have counted. Each file has its own.
