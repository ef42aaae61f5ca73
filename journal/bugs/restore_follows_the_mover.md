# A node restored third copies while other slices had only one

State: fixed

**Found by** a model that ran the simulated fault tests on new seeds: 20003 and 20034 of `TestTheSlicesWithTheFewestCopiesAreRestoredFirst`.

**How it showed.** With two holders emptied, one fetched none of the slices that had a single copy for nine seconds.

**Cause.** The leader was already copying those slices to a stand-in. Such copies count only once their batch is logged, and 137 were not yet. The node's own restore went through the slices in the same order, so it began with just those.

**Fix.** Among slices with as many copies, a restore begins at the other end.

**Test.** That test keeps seed 20003, which was seen to fail.

**Cost.** None.
