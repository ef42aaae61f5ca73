# Noticing a deadlock takes most of a write's time

State: fixed

**Found by** runs of the history check on two shared cores, in the search for [another failure](bulk_write_runs_out_of_tries.md).

**How it showed.** Writes that came as a node deadlocked took 2.6 to 3 s on cores of their own. On the shared ones they took 4 s, and some failed.

**Cause.** The node gave up its leads once it was stuck, which took 2.5 to 2.9 s with late timers. That left a little over a second for the elections and for all the writes that had piled up.
A leader also handed leads back to a node whose pulses already said that it had halted, and waited 2 s before it repeated a hand-over that had failed.

**Fix.** A node that uses under half of its cores acts in half the time. If a replica applies nothing, it hands its leads to nodes that have not halted, and repeats that after 0.3 s. If a replica takes no messages, its pulses say that it is deaf.
No lead goes to a halted node for balance. Being stuck, with its log of stacks and its 503, still takes the whole time.

A shorter limit for all was not tried. Slow work would then [pass leads round](busy_leaders_hand_their_work_round.md). Such work fills the node's cores, or halts the other replicas too, and either keeps the old limit.

**Test.** `TestAWedgedLeaderTakesUnderHalfOfAWritesTime`, whose write took 2.2 s before. The simulation cannot wedge Raft itself, so only the history check's `raft-deadlock` covers that half.

**Afterwards.** The slowest write of the history check, with five nodes on two cores, in two runs of each program in turn:

| Fault | Before | After |
|---|---|---|
| `deadlock-and-stop` | 1.1 and 2.9 s | 1.6 and 1.3 s |
| `raft-deadlock` | 2.7 and 2.8 s | 1.6 and 1.4 s |

With a compiler on those two cores as well, requests still failed, also while a node only joined. No node handed over its leads as stalled unless it was deadlocked.

**Cost.** A node with idle cores loses its leads for a while if one replica, and no other node's, stands still for 1 to 2 s.
