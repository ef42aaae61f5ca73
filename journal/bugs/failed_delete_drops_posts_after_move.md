# After a move, a failed delete dropped posts of devices that it never reached

State: fixed
Covers: failed_delete_drops_posts_after_move

**Found by** a tester, a model.

**How it showed.** A delete was cut short while posts lay in a paused node, and devices then changed groups. Each device that kept its old points lost its post. The loss was counted.

**Cause.** An onset said how far a delete had come through one group's devices. The taker applied its own and each giver's to all that it now had.

**Fix.** A transfer ties each onset to the devices that its group had before the round. The giver does so in what it sends, and both do when they settle.

**Tests.** `TestAfterAMoveAFailedDeleteKeepsOutOnlyThePostsOfTheDevicesThatItErased`, under `bars-givers-devices` and `bars-takers-devices`.

**Cost.** Such an onset counts 192 bytes more, and those of different groups no longer merge. So moves fill the record sooner.
