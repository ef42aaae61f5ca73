# A post whose TLS close comes after a delete undoes it

State: assumption

**Found by** a tester of release 0.7.0. It is the case that [an earlier fix](tls_close_hides_arrival.md) had settled by a guess.

**How it showed.** A node was paused. A sender posted a point to it over TLS, and stored the point through another node a second later. The point was deleted after 6 s, the sender closed its first connection after 8 s, and the node woke. The point was back.

**Cause.** The node knows only when a connection's last bytes came, and TLS closes with bytes.

**Why no node can tell.** Take two senders that both close at 8 s. One posted before the delete, and must be kept out. The other posted a correction after it, and must be stored. The node's process did not run meanwhile, and no other node saw either. So all that it can learn is in the requests' bytes, which may be equal, and in its kernel.

We asked Linux 7.3 for all that it keeps, over loopback, with a request 2 s or 0.5 s before 24 more bytes and a close:

| Source | 2 s before | 0.5 s before |
|---|---|---|
| `SO_TIMESTAMPNS`, on a read of only the first byte | The time of the close | The same |
| `TCP_INFO`: ages of the last data and of the last ACK received | Those of the close | The same |
| `TCP_INFO`: segments in, segments out, data segments in | 7, 5, 3 | 7, 5, 3 |
| `TCP_INFO`: the timeouts, windows and all other counters | | Equal, but for microseconds of noise in the round trip |

The kernel joins queued segments, and keeps the later stamp. The counts of segments differ only if the gap is under the 40 ms of a delayed ACK. So they can show that a post came later, which already stores it, and never how much earlier.

| Other option | Why not |
|---|---|
| A second process that notes arrivals | A paused machine pauses that too |
| A packet socket, whose packets keep their stamps | Needs privileges, and a copy of all traffic |
| The points' own times | Backfills and corrections have old ones |

**What does keep it out.** A sender that says `X-Shardline-Awaited: 1`, as the Go client does, withdraws its post by closing. So does any close without TLS.

**Test.** `TestAPostWhoseTLSCloseComesAfterADeleteIsStoredInDoubt`.
