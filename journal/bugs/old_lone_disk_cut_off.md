# An old disk that is a whole cluster by itself was believed while no other node reached it

State: fixed
Covers: old_lone_disk_cut_off

**Found by** the fixer of [old_disk_of_first_node](old_disk_of_first_node.md), a model, as what that fix left.

**How it showed.** A node got back a directory from when it was the only voter, while all others were down or cut off. After 1.5 s it was ready. It served old data, and the writes that it took were lost.

**Cause.** It took silence for proof that it was alone. A true cluster of one node has the same files and hears the same silence, so only a flag can tell the two apart. `--seed` was heeded only by a node that had never had a fellow, and nothing made a growing cluster set it.

**Fix.** The control group's only voter serves once every seed has answered. It admits only its seeds, so it cannot grow without flags that an old disk would wait for, and it refuses to start if those are taken away again. An heir waits in the same way. See [stated-membership](../stated-membership.md).

**What is assumed.** The flags are true. Old copies of all of a group's disks at once are outside the promise.

**Tests.** `TestAnOldLoneDiskNeverServes`, `TestAnOldLoneDiskWaitsForEverySeed`, `TestAnHeirsOldDiskNeverServes`, `TestALoneNodeAdmitsOnlyItsSeeds` and `TestANodeThatWasAloneDoesNotStartWithoutSeeds`. The mutants are `lone-believed`, `lone-one-seed`, `lone-admits-any` and `grown-without-seeds`.

**Cost.** Growing from one node takes a restart of it. An heir that restarts alone waits until it is told again that the others are lost.
