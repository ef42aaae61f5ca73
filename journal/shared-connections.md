# One connection for all calls to a node
Status: current.

## The problem

In 0.1.0 a call had a connection to itself, and was cancelled by hanging up. Queries cancel all the time: hedges, probes,
timeouts. So a cluster that was short of cores spent them on TLS handshakes, which made more calls time out. 48 nodes lost
most of their throughput under overload, and 1,000 never formed.

## The options

| Design | Giving up on a call costs | Connections between two nodes |
|---|---|---|
| Hang up (0.1.0) | A handshake | One for each call in flight; up to 128 stay |
| A connection for each call, and a cancel frame. It returns to the pool when the reply has come | Nothing, unless the next call comes first | The same |
| **One connection, with call IDs and a cancel frame** | An 18-byte frame | One each way, and one for each lane |

All three were built. The second is `experiments/rpc/cancel-frame.patch`, against `0d2d7b2`. It is a trial: a caller cannot
leave in the middle of a write or of a reply. The third is `f65a696`. Neither has any admission control that 0.1.0 lacked.

### Under overload

48 nodes with TLS and the generator on 12 cores. Every dashboard is 200 series over a day in slices of 2 hours, about 186
calls to 42 nodes. One run of 15 s each, on a machine with other work. Connections opened are counted over the whole machine and run.

| Dashboards/s | Design | Failed | p50, p99 s | Connections opened | Open at once | Resident, GB |
|---|---|---|---|---|---|---|
| 90 | Hang up | 70 of 1,417 | 4.9, 17.3 | 49,011 | 9,690 | 8.3 |
| | Cancel frame | 0 of 1,438 | 2.9, 3.7 | 20,807 | 11,132 | 8.6 |
| | Shared | 0 of 1,388 | 3.2, 4.6 | 3,986 | 3,181 | 6.8 |
| 120 | Hang up | 1,513 of 1,838 | 16.9, 22.8 | 76,777 | 15,213 | 8.6 |
| | Cancel frame | 1 of 1,798 | 4.7, 15.3 | 13,199 | 12,481 | 9.0 |
| | Shared | 7 of 1,799 | 5.0, 18.0 | 4,746 | 4,223 | 7.8 |

**The cancel frame alone ends the collapse**, and its waits were a little shorter than those of sharing. We had guessed that
it would not be enough.

### On a healthy cluster

6 nodes, 70 dashboards/s with live writes, on a 32-core machine that ran nothing else. Medians of four alternating runs of
8 s. A cancel frame changes nothing here, so 0.1.0 stands for it too.

| | CPU ms a dashboard: 0.1.0, shared | p50 ms | p99 ms |
|---|---|---|---|
| One request | 22.3, 22.1 | 7.2, 7.2 | 21.2, 21.4 |
| 20 panels | 44.4, 43.7 | 6.8, 7.0 | 16.2, 15.4 |
| One request, TLS | 24.0, 23.4 | 7.7, 7.9 | 23.0, 23.1 |
| 20 panels, TLS | 47.7, 44.6 | 7.5, 7.3 | 19.0, 16.2 |

Runs of one build differ by 5 to 25%, so these are equal. A single caller in a loop (`experiments/rpc`) says otherwise:

| Reply | CPU µs a call: 0.1.0, shared | With TLS |
|---|---|---|
| 50 B | 24, **129** | 26, **90** |
| 64 KiB | 41, **141** | 112, **282** |
| 2 MiB | 755, **1,405** | 2,809, 2,747 |

A shared connection needs a reader on each side that hands the call to another goroutine, and each hand-over wakes a thread.
That is the cost for which we left net/http. It does not show in dashboards. Our guess is that a query's calls each have a goroutine
and wait for others' work anyway, so their threads were being woken before too. We did not profile it.

## The choice

Sharing. The two are level on dashboards, and only sharing has a bound: with a connection for each call, a burst of
concurrency is a burst of handshakes, and a paused peer takes a new connection for every call that is sent to it. The price
is the table above, and that one core decrypts all that one node gets from another. The 2 MiB row puts that above 1 GB/s.

## What sharing needed

- *A caller that writes, and can still leave.* A TLS write cannot be interrupted without ruining the stream. So TLS writes
  into memory, the caller offers those bytes to the socket without blocking, and a goroutine takes over only if they do
  not fit. That also makes one system call of 16 records. A 2 MiB reply with TLS now takes 1.8 ms, and took 2.6.
- *Small messages that pass large ones.* A write holds the waiting small messages and one 256 KiB piece. Pieces are no use
  if the kernel queues 4 MB behind them, so `TCP_NOTSENT_LOWAT` keeps the queue in the process. We built no second connection for bulk.
- *Bounded memory.* A message stays in its owner's buffer until it is written, and a caller that leaves takes it back. A
  request that never left needs no cancel frame.
- *Patient handshakes.* TCP must connect in 3 s, but a peer that has accepted gets 30 s. If it is slow, starting again only adds to its work.
- *Recovery from a partition.* A new call used to get a new connection, and now waits out TCP's back-off. That is capped at
  1 s where the kernel allows it (Linux 6.15), and data unacknowledged for 4 s ends the connection, as before.
- *Small stacks.* The handshake grows its goroutine's stack. Reading on a fresh one took the two ends of a connection from 17.5 KB of stack to 8.1,
  beside 30 KB of heap.

Two checks of those, with TLS, one run each, in network namespaces on one machine:

| | 0.1.0 | Shared |
|---|---|---|
| A ping beside four callers of 5 MiB replies, on loopback at 1.04 GB/s: p50, p99 ms | 6.2, 33.8 | 2.2, 13.2 |
| The same on a link of 1 Gbit/s | 7.1, 12.1 | 5.5, 12.7 |
| First answer after all packets were lost for 0.5, 1.7, 3.4, 5.2 and 9.3 s, in ms | 551, 606, 24, 52, 501 | 159, 798, 125, 80, 78 |
