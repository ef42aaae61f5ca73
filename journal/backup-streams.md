# Bound the bytes on their way, not the rate
Status: current. The pacer that it mentions is replaced by [background-budget](background-budget.md).

**Problem.** Two failures on separate machines turned out to be one.

- A backup or restore that filled a link caused an election every second or two, though a throttle slowed it whenever pings queued ([separate-machines](separate-machines.md#a-restore-that-never-ended)).
- A backup of 16 nodes beside 700 users showed "0 B of 33 GiB" after 40 s, and the store, SeaweedFS on one machine of 32 GB, ran out of memory in each of three tries.

We first blamed the pacer that yields to queries. A goroutine dump ruled that out: all 16 uploads of a node were waiting for their sockets, and none was in the pacer.
The store had 256 uploads open, and grew by 700 MB a second. Sixteen streams had been chosen on one node, and nothing asked what the cluster's sum would do.

The link had the same cause. A queue's length is the bytes on their way, which is streams times socket buffers: here 16 times several megabytes. A limit on the rate
does not bound that. Each overshoot filled the buffers, and TCP then kept the link's queue full for seconds whatever the rate had become.

## Options

| Option | Verdict |
|---|---|
| The throttle on the rate, at `31de663` | 88 to 97% of a link in the simulation, which had no socket buffers. See the table below |
| Add streams while the node's throughput grows | Not built. At a shared store each node gains by taking from the others, so all would climb to the most |
| Add streams while each has half the best rate seen | Not built. One file that a buffer swallows sets a best rate that no other reaches |
| 256 KiB on its way for each stream, and as many streams as each keep 8 MiB/s | Chosen |

With a fixed number of bytes on its way, a stream's rate is a measure of the queue: 8 MiB/s means 30 ms, on a link of any speed, and a slow disk or store shows
the same way. So no ping is needed. A distant store is slow for each stream with no queue at all, and there the goal falls to two thirds of the best rate seen. The price is that
a store 50 ms away takes about 80 MB/s from a node at most.

Five nodes of 2 cores, 2.07 billion points, one run each. The share is of the capped link or disk, for a restore on the fullest node.

| Seconds, share, elections | The throttle | Streams |
|---|---|---|
| Backup, links of 240 Mbit/s | 23.5, 89%, 63 | 23.4, 87%, 0 |
| Backup, disks of 30 MiB/s | 20.4, 97% | 19.8, 98%, 0 |
| Restore, the same links | 154, 50%, 102 | 100, 80%, 0 |
| Backup, no cap | 13.7 | 9.7 and 10.1, with no election |
| Restore, no cap | 24.0 | 19.7, with no election |
| Restore, disks of 30 MiB/s | 77.7, 94%, 0 | 75.6, 92%, 0, after the repair below |

## A safeguard that had switched itself off

The first restore to slow disks did not end: after 150 s each node had written 3.9 GB to keep 1.1, with 300 elections. We suspected the new streams. But the
chunked sync, which keeps the log from waiting behind whole files, ran only if the writer was a `vfs.File`, and an unrelated change had wrapped that file to create it lazily. No test looked.

The type now says what the writer can do, and a test counts the unsynced bytes. Every new slice file is synced that way, as a compaction's file holds up the log just as a restore's does.
A new job also takes the last job's files by hard link. Copying them had filled the disk's queue again, which moved the lead again.

## Beside dashboards

Six machines of 4 cores held 15 `scada` turbines of 90 days, with an eighth cached and disks of 16,000 reads a second. They served 26 dashboards a second, which is 700 users in proportion. A first backup of 12 GiB to SeaweedFS
took 86 s, paced at 32 MiB/s a node, with no election. The p99 of each 30 s was 152 to 155 ms during it, against 186 before and 150 after, and no class passed 210. We did not repeat this on 16 machines.
