# Clones that had not met each other ended every node of a working cluster

State: fixed
Covers: clones_end_all_originals

**Found by** the model that tested earlier fixes in the fourth session.

**How it showed.** Six directories were copied during a full stop. The clones booted elsewhere, found nobody, and were suspended. When they resumed beside the working originals, five or six of those exited with 3, and the cluster stayed down. Given seeds of their own, the clones once answered with 32 of 320 acknowledged points.

**Cause.** Since [an earlier fix](replaced_node_refuses_to_yield_in_upgrade.md), only a caller with most of its control group elsewhere counted as a copy. A clone that has met no other knows the originals' addresses, so each passed as one member's successor.

**Fix.** A caller that is not at work cannot displace a process that is, unless a seed or a node of the control group has accepted it already. Runs that it only relays are not held against it, so nodes that disagree come to agree. A process that stays refused exits with 3.

**Tests.** `TestANewcomerThatIsKeptOutStops`, with one clone and with all, `TestAHalfAcceptedSuccessorGetsThePlace`, and `TestWhoIsTakenForACopy`.

**Cost.** If the old address is silent, a replacement waits 2 s more at each node that it meets before it is at work. One that could not reach a member at work no longer takes its place, and exits after about 20 s. If only a node that was not asked, or did not answer, had accepted it, that node ends the member when the two next meet, and the replacement must be started again.

**Wrong guesses.** Refusing only a caller that started before the holder would miss clones that boot on a network of their own while the originals run.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
