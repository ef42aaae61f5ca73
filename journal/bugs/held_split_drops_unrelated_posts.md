# Before version 6, a split made an unrelated delete drop posts

State: fixed

**Found by** a tester, a model.

**How it showed.** Under a held upgrade, posts lay in a paused node, other points were deleted, and nodes joined. One group split, and the posts of its child's devices were dropped: 7 of 200. They were counted.

**Cause.** A child starts from a checkpoint, and before version 6 none has the record of bars. So all its replicas took the parent's last bar to name everything, and none could tell the others better.

**Fix.** Each replica of the parent keeps a copy of its record as of the split, and the child's replica on that node takes it. A child that is born empty gets an empty one, since its devices bring their erasures.
Asking the parent for its present record lost: a later transfer ties that to the parent's devices, so it would let posts undo deletes in the child.
If no node has both applied the split and run on until the child started, this is [held_restart_drops_unrelated_posts](held_restart_drops_unrelated_posts.md).

**Replaced.** That copy is gone, since [a record that cannot tell drops no post](../posts-in-doubt.md).

**Tests.** `TestAnErasureKeepsOutJustTheEarlierPostsThatItNames`.

**Cost.** The copy's memory, at most that of the record, until the next split or restart.
