# A member that meets a copy while the original is down takes it for a move

State: open
Covers: copy_taken_for_a_move

**Found by** the model that fixed [copy_captures_repaired_node](copy_captures_repaired_node.md), as what that fix leaves.

**How it shows.** A copy of a cluster runs at other addresses, and still lists a member that was not copied. That member runs while the original's control group is down, starting or out of its reach. It joins the copy, and answers without the original's later points. An original node that then starts and asks it exits with 3, and so do running ones that meet it once the copy has stopped.

A copy that has listed its own addresses does the same to an original node that is not in contact with its control group, if it is given that node as a seed.

A clone also takes the place of an original that is down, starting or out of reach when the clone first calls.

**Why it stays.** Take two histories: the other nodes were moved with `mv`, or they were copied with `cp`, and the originals took writes and stopped. The member's disk and every message that it gets are the same in both. It must join in the first, or a cluster could not move while a node is down. Only the operator can tell them apart, by removing the member from the copy, or by restoring a backup into a new cluster in place of copying.

**What was tried.** Asking the old addresses, which fixes the case in which the original works. Counting any process that answers there, with or without a control group, would let a node that was cut off and replaced keep its neighbours out of the cluster.

**Way back.** The originals' directories are whole. Stop the copy and the member, delete `runs` on each original that has exited, and give the member an empty directory.

**Test.** `TestAMemberThatReturnsWhileTheOriginalIsDown`, which is expected to fail.
