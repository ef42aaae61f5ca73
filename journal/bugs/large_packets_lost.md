# A leader whose link loses large packets keeps its leads

State: open
Covers: large_packets_lost

**Found by** a tester, a model, whose part was the history check.

**How it showed.** One node of five lost packets of over 1,500 bytes, as with a wrong MTU. 43% of the writes through the others failed for as long as that lasted, and its `/health` stayed 200. Nothing acknowledged was lost.

**Cause.** A leader is judged by its pulses, which are small and have their own connection. Pings are small too. Writes stall, and nothing counts that against the leader. The doors take the stalled writes for a queue, and refuse writes to healthy groups too.

**Fix.** None was tried in this round, for lack of time. Padding some pulses past the MTU would stall their connection, so the node would look cut off, which already works. It would also cost bandwidth in large clusters, and would not catch a link that is merely very slow. Or a leader could step down when its followers answer pulses and acknowledge no entry, but that misses a leader which no large write reaches.

**Tests.** `TestALeaderThatLosesLargePacketsGivesWay` is expected to fail, and was seen to: a third of its writes failed. It drops whole requests and messages in the simulation. The tester's script was not run again.

**Cost.** None.
