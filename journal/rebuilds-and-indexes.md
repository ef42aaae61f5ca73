# Rebuilds and full indexes

This decision stands.

**The problem.** A node's memory is divided evenly among its replicas. When one of three zones dies, the others go from 8 replicas to 12, and an index that was 0.77 full becomes 1.12 full. New series then got 400, on which senders drop them.

**The rule.** While a member is dead or draining, no move makes an index over nine tenths full, unless it was as full already. A new series that would fit in an even spread over all members gets 503.

| Option | Result |
|---|---|
| Only turn the 400 into a 503 | Nothing is dropped, but one dead zone stops new turbines, against the promise. Not built |
| Keep each index's limit, and let the rebuild overdraw the node | Indexes may take 3/8 of the memory, which becomes 9/16, on the nodes that must not fail now. Not built |
| Hold moves back at a fullness of 1 | Leaves no room for the series that come during the outage. Not built |
| **Hold moves back at 0.9** | With a dead zone at 0.77, each node takes one more replica of four, and all new turbines are stored |

**The cost.** The other groups run on two replicas until the zone is back, as all groups of three nodes do. Slices are repaired as before. Below a fullness of about 0.6 nothing changes. One full group keeps replicas off its three nodes, although they may have memory to spare. That ends only when a node's memory is no longer divided evenly.

**Wrong guesses.**
- The rule first held at all times. On paper, a node that came back could then not take its last replica, if it had been the fullest, and that group kept two for good. So it holds only while a member is missing.
- The 503 first went by the current topology. In the simulation all replicas moved back within 100 ms, before the pulses had told of the larger shares, and a post in between got 400. A group now goes by the last unsettled topology for 10 s.
