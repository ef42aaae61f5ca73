# An old lone disk was believed on a sound network, if other members were dead

State: fixed
Covers: old_lone_disk_not_reminded

**Found by** the tester of the fixes to members and overrides, a model, on real processes.

**How it showed.** The first node of a grown cluster had been dead for a while, like two others, and started on its directory from when it was alone. In about one start in five it served half of the points, and took a write that was then lost.

**Cause.** It listens for 1.5 s before it believes its disk. A dead node has no replicas and gets no pulses, and the control leader called only one silent member, at random, every 500 ms.

**Fix.** The leader calls every dead or silent member in each period, in a loop that no other work holds up. The call is empty, and the topology follows if it is answered.

The tester also saw, by reading, that such a node waited for a seed and then threw away the topology in its answer. It takes that before it runs.

**Tests.** `TestFirstNodeGetsBackItsLoneDiskAmongDeadNodes` and `TestALoneDiskKeepsWhatItsSeedSaid`.
`TestLoneNodeRestartsWithoutAJoinerThatNeverCame` was wrong, and failed for about one seed in twenty with or without this fix. Its one write could be a bulk write, whose slices rightly need both members. It makes ten plain writes and reads instead.

**Cost.** Two small calls a second from the control leader for each member that is down and not removed.

While the control group has no leader, its replicas make these calls: see [old_lone_disk_cut_off](old_lone_disk_cut_off.md).

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
