# The narrowed check let a copy of the cluster in again

State: fixed
Covers: copy_takes_last_control_node, copy_behind_firewall_ends_original

**Found by** the model that tested the third session's last fixes.

**How it showed.** After two nodes of the original had got new disks or addresses, the copy's third node took its place, and counts were wrong. And a copy that could call out, but not be called, ended a node of the original.

**Cause.** [The narrowing](replaced_node_refuses_to_yield_in_upgrade.md) counted only those of the copy's runs that outranked the original's. It learned them by calling back, and accepted a caller that did not answer.

**Fix.** A caller's control group counts as elsewhere by its addresses, whichever ranks higher. One that cannot be called back displaces no member that is at work.

**Tests.** `TestACopyStaysOutAfterTheOriginalHasMoved` and `TestACallerThatCannotBeCalledBackEndsNoMemberAtWork`, with the mutant `copy-unasked`. `TestWhoIsTakenForACopy` catches `copy-any-rank`.

**Cost.** A successor that cannot be called stays out while the member works.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
