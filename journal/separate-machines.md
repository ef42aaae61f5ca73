# What separate machines showed
Status: current, but for its throttle on restores, which is replaced by [backup-streams](backup-streams.md).

Virtual machines whose processors differ by up to a factor of two, which share hosts, and whose traffic goes through tunnels that use their cores.
Each run was made once. [figures-before-0.3.0](runs/figures-before-0.3.0.md) has the set-ups.

## Ticks need one clock

Small posts leave their gateways together on a tick, so that they share messages and syncs. On one machine that worked. On 16, the full fleet took 15 cores,
and each node synced its log 700 times a second: 17 times a tick. A profile had 27% in system calls and 19% in the scheduler, against 5% for parsing.
The machines' clocks were from 32 ms behind to 16 ms ahead, so ticks of 25 ms on the wall clock never met.

| | Cores | Syncs a second, all nodes | Write p50, ms |
|---|---|---|---|
| 25 ms on the wall clock | 14.8 | 11,300 | 39 |
| 50 ms, leaders gather for 6 ms, a cut at most every 3 ms | 11.9 | 6,050 | 61 |
| **50 ms on the control leader's clock** | 9.7 | 1,500 | 62 |

Waiting longer without a common phase halved the syncs. The common phase cut them to a seventh.

**The generators misled us twice.** In the first run two of four collapsed on their shared connections, while the other two reported plausible waits. We read those two
before the others had finished. Then dashboards had a p99 of 213 ms, which we put down to the quarter of the fleet that posts on one tick. But the generators
that opened them also sent that burst. From a machine of their own, and on the next build, the p99 was 33 to 60 ms.

**Seven minutes flattered it.** A later build (`0ab4bf0`) ran for 27 minutes, with windows of 20 and eight machines writing. It took 10 to 11 cores at first, 12 in the mean, and 14 while
compaction and a window's close ran. The write p99 of each minute was 235 to 450 ms, and that of dashboards 60 to 140 ms. The hosts were busier too, and we did not separate that from the build.

**An hour**, on the build before the common clock, with windows and retention of 40 minutes and a node killed in minute 50. Memory stayed at 23 to 25 GB, and unsealed points under 220 million.
The disks were still filling at the end, since the first window had not wholly expired. Waits rose as the hour went on: the write p99 from about 310 to 550 ms, and to 1.2 s in the five minutes when expiry began.
Retried 5xx answers rose from 0.1% to 2% of writes, and we did not find why. Two checked series of one dashboard lacked their oldest points. The counts put the edge at the retention's cut-off, which `bench` does not know of.

## A thousand nodes got slower

The widest dashboards had taken 1.3 to 1.7 s at p99 while a machine was lost. They now took 1.3 to 2.2 s with no fault at all, and called 187 nodes where they had called 110.
The new choice of nodes spreads a large query over all copies, and prices one more call at 0.5 ms. But a gateway with a chart every 14 s has hardly any connections,
and a handshake costs more than the work that it saves. Handshakes were 27% of the nodes' CPU. A ping that had to connect was also late after 25 ms, so
the gateway gave up on healthy nodes and connected to their copies too.

| p99 of 1 hour, 1 day and 200 series, ms | The first seconds, all cold | A machine lost | Nodes for 200 series |
|---|---|---|---|
| Before | 735, 916, 1,339 | 665, 1,097, 1,451 | 187 |
| **A new connection costs 10 ms, and its ping gets 75 ms more** | 788, 1,224, 1,130 | 399, 685, 735 | 80 |
| That, with X25519 alone and connections kept for 3 minutes | 659, 1,022, 1,326 | 354, 556, 854 | |
| That, with fronts | 821, 1,224, 1,686 | 446, 773, 1,224 | 81 |

Cheaper handshakes and longer lives made no difference that one run can show, so the post-quantum key exchange stays.

**Fronts lost, and we had expected them to win.** Fifty warm gateways had once given a p99 of 131 ms, so quiet gateways passed their charts to 45 nodes that stayed warm (commit `fe83ee3`).
The median fell from 71 to 61 ms, but the tail grew. We did not find out why for certain. The fronts have one core each, and they began to fetch copies of popular runs, which doubled the bytes moved.
In the simulated flood through 300 gateways, a request also timed out.

Still short: the first seconds of a cluster that has never served a chart, and the two seconds after the control leader is lost, hold nearly all the slow charts.


## A restore that never ended

Five nodes of 2 cores, 2.07 billion points in 2.9 GiB, and SeaweedFS on a sixth machine. To learn what share of a disk or a link they use, we capped each at about 30 MB/s.
Backups reached 97% and 91%. **Restores failed**, though they had been quick on one machine and with no cap. A restore filled the queues that the cluster itself needs.
A step's files belong to its leader's job, so each change of leader threw the step away, and after 90 s of that the command gave up.

| | Links of 240 Mbit/s (at best 77 s) | Disks of 30 MiB/s (at best 73 s) |
|---|---|---|
| As it was: 2 s for a chunk, and a node is given up after one late ping | Failed after 96 s, with nothing restored | Not done in 113 s |
| A minute for a chunk, and 3 s for a node | Failed after 114 s, with 485 elections | Not done in 3 minutes, as stalled disks handed over their leads |
| Each chunk is synced in its turn, two at a time. Transfers slow down when pings queue | Failed after 94 s, with 141 elections | **78 s**, and no election after the start |
| A new job copies the files of the last from the disk, and a change of leader is not a failure | **154 s**, with 102 elections | Not run again |

We took the first error at its word, and it named only the first of three causes.

**The throttle does less than we hoped.** Against a plain queue in the simulation it uses 88 to 97% of a link, and the queue is long at about 1% of its looks. On the real link
a restore still causes an election every 1.5 s, and a backup 63 in 24 s. We think that the sockets' buffers take several megabytes for each stream at full speed, which is
much of a file, but did not check. So a restore reached half of such a link. [backup-streams](backup-streams.md) replaced the throttle.

## From 6 to 48 machines

With all boards alike and twelve times the data that a gateway may copy, 6 machines answered 229 and 253 dashboards a second, and 48 answered 1,331 and 1,417: 73% and 70% of linear, where 85% was wanted.
The busiest node was at 1.09 times the mean. A dashboard made 21 calls instead of 11, and cost the nodes 28 ms instead of 24. That alone would be 85%. The tunnels pay for each call too,
which probably accounts for the rest. We changed nothing for it.
