# A copy with another control group captured a returning member

State: fixed
Covers: copy_of_one_node_ends_original, copy_on_new_nodes_captures_member

**Found by** the model that tested earlier fixes in the fourth session.

**How it showed.** A copy was made from one directory and `admin override`, or had its copied nodes replaced by new ones. A member that had been dead returned while the original worked, joined the copy, and answered with 32 of 64 acknowledged points. The originals could then exit with 3.

**Cause.** A copy was known by its addresses. One node is never most of a control group, and new nodes displace nobody, so they were not checked at all.

**Fix.** Unknown members are checked too, and a node says which process leads its control group. A caller is refused if the node's fellows are at work under another leader, and none under the caller's. An unknown member that is not yet at work must be listed by one of them.

**Tests.** `TestACopyOfOneNodeEndsNoOriginal` and `TestWhoIsTakenForACopy`.

**Cost.** Two more fields in the answer to a hello, which older releases skip. A node that meets a new member before the topology shows it makes a few more hellos. A move or a join during an election may be refused, and logged as a copy's, for some seconds.
If a majority that was overridden returns and works, a member that missed the override stays with it when every heir has changed its address, unless a seed leads to an heir. That case looks the same as a copy.

**Wrong guesses.** Checking a seed's newer topology as well would keep nodes that were overridden from learning it. Going by the first witness that answers would side with them at random.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
