# The control leader gave up sound nodes when its link, or every link, lost large packets

State: fixed
Covers: narrow_links_give_up_sound_nodes

**Found by** the model that tested the fix of narrow_control_leader_gives_up_all.

**How it showed.** On five real nodes, up to four sound ones were marked dead, in three ways: with all links narrow; with only the leader's narrow and charts sent through it; and, with a cluster secret, just as the leader's link was mended.

**Cause.** All calls from one node to another share a connection, which one lost packet blocks. The only guard was one flag for all nodes, set by the last echo.
1. Heartbeats are calls too, and the flag did not guard silence.
2. An echo followed only a call that worked. When charts blocked the calls first, the flag was never set.
3. The first echo to come back cleared the flag, and the other nodes' failures from before then counted in full.

The simulation shows each alone. By the code, the time of lost echoes also outlived a change of leader.

**Fix.** One rule replaces the flag and the witness for each node (control/ownlink.go). Silence, failed calls and lost echoes count only within an unbroken run of echoes from some node, in the present term. The leader asks for those while any node is in trouble. Silence and failed calls also count while the node's pulses fail.

**Tests.** `TestHeartbeatsBehindLostPacketsGiveUpNobody`, `TestCallsBehindLostPacketsGiveUpNobody` and `TestConnectionsThatRecoverOneByOneGiveUpNobody` failed without the fix. `TestANodeAtFaultIsGivenUpOnTime` and `TestANarrowControlLeaderGivesUpANodeWhosePulsesStop` hold the other side.

**Cost.** While a node is in trouble and not yet given up, the leader sends and receives 9 kB a second. A leader that gets no echo from anyone cannot tell a dead node from a blocked one unless they share a group. It gives up such a node one `--dead-after` after its link is mended or another node leads.

**Limits.** Older releases send no echo, so the rule holds once the cluster's version has risen. A node whose pulses stop too counts as dead, as may happen when a narrow link loses the TLS handshake of a new connection.

**What went wrong.** My first test of an uncallable node blocked only the leader's calls to it, and expected the verdict after one span. On six nodes it took two, with and without the fix, as the small calls began to work again and only the echo failed. The test walls the node instead.
