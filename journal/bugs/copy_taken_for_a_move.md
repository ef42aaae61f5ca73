# A member that met a copy while the original was down took it for a move

State: fixed
Covers: copy_taken_for_a_move

**Found by** the model that fixed [copy_captures_repaired_node](copy_captures_repaired_node.md), as what that fix left.

**How it showed.** A copy of a cluster ran at other addresses, and still listed a member that was not copied. While the original was down, that member joined the copy, and answered without the original's later points. Original nodes that met it then exited with 3.
A clone also took the place of an original that was down when the clone first called.

**Cause.** The member's disk and every message that it gets are the same after `mv` and after `cp`. It guessed by whether the old addresses were at work.

**Fix.** It no longer decides. Seeds that have all moved found a new site, and a member joins that only if its own `--seed` leads there. A clone that the member has run since takes the place only beside most of the control group, where it is no more than one old disk. See [stated-membership](../stated-membership.md).

**What is assumed.** A copy that has the original's addresses, or any of its seeds, counts as the same nodes.

**Tests.** `TestACopyNeverCapturesAMemberThatWasLeftBehind`, `TestACopyThatStartsSlowlyTakesNoPlaceInTheOriginal`, `TestACopyWithTheOriginalsSeedsStaysApart`, `TestOldClonesTakeNoPlacesWhileTheClusterIsDown`, and on real processes `TestAMemberThatReturnsWhileTheOriginalIsDown`. The mutants are `copy-*` and `old-clones` in `membership.sh`.

**Cost.** A node that was down while all others moved needs the new seeds.
