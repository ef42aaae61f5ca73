# A lost slice kept its other holders unready, and from being removed

State: fixed
Covers: new

**Found by** the model that fixed [heir_unready_after_lost_slice](heir_unready_after_lost_slice.md), as a lead. A model that fixed bugs in the fourth session showed it, and found the removal's part.

**How it showed.** Of five real nodes, two holders lacked a slice and the third was overridden. Both still said "the slices are being restored" after 45 s. `admin remove` of one still said "it has 843 bytes of slices" after 60 s.
In the simulation, nodes that restarted after an override from an old disk were never ready either.

**Cause.** A node gave a slice up only if all its other holders had been removed. A slice left a draining node's name only by being copied.

**Fix.** Both now ask the members whether they have a copy, in whatever state. Every holder must say no, and every other active node of this release.

- A node does without such a slice if an override has removed one of its holders, or has restarted its group since it was made. Without an override it stays unready, since no operator has accepted a loss.
- A leader names other holders in place of the draining ones. `status` goes on showing the slice, and a copy that turns up is still fetched.

The earlier rule also went by the reports that the leader had, and a new leader has none for up to two minutes. So an heir could be ready while another node had a copy.

**Tests.** `TestTwoHoldersAreReadyWithoutASliceThatTheOverrideLost`, `TestNodesAreReadyAfterAnOverrideFromAnOldDisk` and `TestRemovalOfAHolderOfALostSliceEnds` failed in every seed without the fix. `TestNoSliceIsGivenUpThatANodeMayHave` guards the other side.
`TestHoldersAreReadyWithoutASliceOfARestartedGroup` has a slice none of whose holders was removed, which the test of the old disk turned out not to have. The mutants are in `scripts/mutants/givenup.sh`. The five real nodes were ready in 2 s, and the removal took 4 s.

**Cost.** One more field in an audit's answer, which older nodes pass over. A node that waits for such a slice asks each member about once a second.

**Limits.** A node that counts as dead, and is no holder, is not waited for. A holder of an older release cannot answer, and is waited for until it is upgraded.
