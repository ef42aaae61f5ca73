# A leader whose link lost large packets kept its leads

State: fixed
Covers: large_packets_lost

**Found by** a tester, a model, whose part was the history check.

**How it showed.** One node of five lost packets of over 1,500 bytes, as with a wrong MTU. 43% of the writes through the others failed for as long as that lasted. Nothing acknowledged was lost.

**Cause.** A leader was judged by its pulses, which are small and have their own connection. Writes stalled, and nothing counted that against the leader. The doors took the stalled writes for a queue, and refused writes to healthy groups too.

**Fix.** A gateway whose call to a leader is 0.4 s old tells it so, on the connection of the pulses. The leader then has its close peers exchange 9,000 bytes with it. A peer that gets no echo for about 1.7 s, while another node's comes promptly, treats the link as cut until one does come (internal/replication/consensus/narrow.go). It does not while a second peer fails, since a majority may then need the first.
Old nodes drop the two new messages, and are never asked to be judged.

We did not pad the pulses: that would cost bandwidth all the time, and more with each node.

**Tests.** `TestALeaderThatLosesLargePacketsGivesWay` was expected to fail, and is stricter: no write may fail even in the first seconds, and the mended node must lead again. `TestLinksThatAllLoseLargePacketsDeposeNobody` and `TestANarrowLinkIsUsedWhileAnotherPeerFails` cover the two exceptions. The tester's script stored 480 of 480 writes.

**Cost.** Writes to that node's groups wait for about 2 to 3 s, once. While calls to a leader are late, as in an overload, it exchanges 18 kB a second with each close peer. One leader whose link is so full that an echo takes 1.7 s loses its leads too.

**Limits.** At a higher rate, [some writes were refused](narrow_link_onset_refuses_writes.md) in those seconds. The node's own `/health` stays 200, and requests through it may fail. `status` exits with 1, and its peers log the cause.
