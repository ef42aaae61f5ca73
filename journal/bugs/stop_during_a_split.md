# A node that was stopped during a split could fail to exit

State: fixed
Covers: new

**Found by** seed 17 of `TestAStandbyShowsOneWholeBackup/splits`. The node stayed away for good, and the control group waited for it.

**Cause.** The node had a child's first state, but its Raft host had stopped, so the replica never ran. It tried again at once, without looking whether it was to stop.

**Fix.** The wait for that state ends with the context.

**Test.** Only that seed, which failed before the fix and passed after it. Other changes will move it, and no scripted test strikes at that moment.
