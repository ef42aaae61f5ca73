# The only seed never came back from an empty disk

State: fixed
Covers: sole_seed_never_rejoins

**Found by** the model that tested the core in the second session.

**How it showed.** A cluster grew from one node, which was every node's seed. That node's disk was replaced, and it waited for `create` for good.

**Cause.** An empty node asks its seeds, and members that have greeted it. Members greeted the seeds only while they had lost the control group.

**Fix.** The control group's members also greet the seeds while any node is silent or dead.

**Tests.** `TestTheOnlySeedComesBackFromAnEmptyDisk` failed without the fix.

**Cost.** A few greetings a second while a node is down.
