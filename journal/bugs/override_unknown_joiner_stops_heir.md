# A lost node that the heir never knew stopped the recovered cluster

State: fixed
Covers: override_unknown_joiner_stops_heir

**Found by** the tester of the fixes to members and overrides, a model, on real processes. It came with the fix of [old_disk_of_first_node](old_disk_of_first_node.md), and was never released.

**How it showed.** A node joined while the later heir was down, and was lost with the majority. When it booted after the override, every group lost its leader until the heir restarted.

**Cause.** A sole voter took any caller that its topology lacked as proof of an old disk, for good. But an override can forget a member.

**Fix.** The process in which an override has restarted the control group knows that its disk is not old, and ignores such callers. After a restart it stands still as before, logs why, and asks the caller for its topology.
It goes on if that is from before the override, or lacks the caller too. A node that learns a topology which lacks it exits as a removed one, and keeps its data.

The test found a second bug. An heir that was killed within milliseconds of an override had the new topology only in its replica, and waited for the lost nodes for good. A node that is out of contact takes its replica's topology.

**Tests.** `TestLostJoinerThatTheHeirNeverKnewWakes` shows both. For a while it checked only the control group's term; it checks readiness, writes and every group's term for 10 s. `TestHeirGetsBackItsDiskFromBeforeOthersJoined` checks that an heir's old disk is still noticed.

**Cost.** A restarted heir that is the only voter pauses for a question and an election when such a node calls. If the caller runs an older release and can never be asked, the heir waits until it restarts: see [forgotten_joiner_not_asked_back](forgotten_joiner_not_asked_back.md).

**Options that lost.** To forget a caller after a while would let an old disk be believed again. To forget one whose topology is not newer fails too, since a node that runs alone raises its own version.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
