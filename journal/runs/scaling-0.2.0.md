# Release 0.2.0 on many machines
Status: a record of runs on release 0.2.0. [performance.md](../../docs/performance.md) has today's figures.

What that release was measured to do at size, and the sizes that we drew from it. The current [figures](../../docs/performance.md) and [sizing guide](../../docs/reference/sizing.md) are in the manual.

| Run | Target | Result |
|---|---|---|
| [700 users](#700-users-on-48-machines) | 23 billion points on 48 machines; every class under 1 s at p99 | 497 ms with a burst and the busiest node paused. When every dashboard is 200 series x 90 days, **1,018** and 991 ms. Both with the files in memory |
| [A year at 100 Hz](#a-year-at-100-hz) | Under 1 s cold, 100 ms warm, 64 MiB | 425 to 716 ms cold; 51 ms warm, with a p99 of 76; 4.5 MB. **194 ms** at p99 through gateways that seldom chart it |
| [Full ingest](#full-ingest) | 3 million points/s for 15 minutes; write p99 under 1 s; level memory | Held on 8 machines, through a killed node. The worst minute's p99 was 212 ms with 60 fields and 795 ms with one, and memory levels off. Devices with clocks of their own **need twice the memory, and miss the p99** |
| [1,000 nodes](#1000-nodes) | Forms in 2 minutes; idle under 1% and 64 MiB; p99 under 1 s with a machine lost | 20 s; 0.37% and 32 MiB, but the control replicas **exceed** both; 656 to 751 ms, but **1.3 to 1.7 s** for 200 series over a day |
| [Scale-out](#scale-out) | 80% of linear; busiest node within 1.5x | 93% and 100% on 48 machines against clusters of 6 side by side, but **72%** and **78%** against 6 with the other machines idle; 1.18x |
| [Changing members](#changing-members) | No failed request | None |

Misses are in bold. Every answer that was checked equalled the reference.

## The machines

Unless a section says otherwise, each node had a virtual machine of 2 AMD EPYC cores and 8 GB, the default options, and commit `97fdafa`. Generators had machines of their own.
Clients used HTTPS and tokens, and nodes mutual TLS. Each run was made once, unless it lists several.

These machines are slower and less even than real ones. Their traffic goes through tunnels, which took 35 to 40% of the CPU that a busy machine used and are not in the
nodes' CPU figures. Their processors differ, and they share hosts: a dashboard cost 7% more CPU when all were busy, and up to 40% more from one hour to the next.

```sh
shardline secure --out sec --host HOSTS      # once; copy sec to every machine
set -a && . sec/shardline.env && set +a
shardline node --dir DIR --http :8400 --listen :8401 --advertise HOST:8401 --seed SEEDS
shardline create --url https://HOST:8400 --nodes N
```

Below, `bench` stands for `shardline bench --url NODES`, with rates summed over the generators and their waits pooled. [benchmarks.md](../../docs/internals/benchmarks.md) explains its workload and its checks.

## 700 users on 48 machines

2,400 series of 90 days are 23.3 billion points, in three copies. Ten generators loaded them in 4.5 minutes. The nodes were then restarted, and **their files
were read into the page cache**.

```sh
bench --history 90d --rate 70 --burst 700 --duration 20s --fault external --fault-for 25s --recover-for 15s
```

Each window has 70 dashboards/s, and all but the last 700 more in its first 5 s. The fault was `SIGSTOP` of the node that had used the most CPU. No request failed or was refused.

| p50 / p99, ms | 1 hour | 1 day | 7 days | 30 days | 90 days | 90 days x 200 series | Writes |
|---|---|---|---|---|---|---|---|
| The first burst after the restart | 34 / 128 | 40 / 159 | 66 / 217 | 69 / 229 | 92 / 308 | 238 / 418 | 17 / 40 |
| A second burst | 34 / 112 | 39 / 162 | 69 / 242 | 63 / 301 | 84 / 300 | 221 / 421 | 16 / 29 |
| Busiest node paused, with a burst | 38 / 137 | 44 / 190 | 63 / 216 | 82 / 320 | 110 / 424 | 223 / 497 | 17 / 128 |
| After | 38 / 140 | 42 / 187 | 58 / 190 | 71 / 276 | 94 / 287 | 193 / 289 | 17 / 31 |

A dashboard took 17 nodes, about 38 requests and 95 ms of CPU on average. The last three classes have about 100 dashboards a window or fewer, so their p99 is about their slowest.

**The worst case** is 70 dashboards/s that are all 200 series x 90 days (`--class 90dx200`). Two windows of 30 s had medians of 453 and 507 ms, and p99s of **1,018** and 991 ms.
None failed or was refused, the slowest took 1.4 s, and writes had a p99 of 78 ms. Each took 44 nodes, 210 requests and 610 ms of CPU, and moved 6.5 MB. The nodes used 43 of the 96 cores.

**Straight after loading**, with a part of the files out of the page cache and another cluster loading on the same machines, commit `7703aa6` passed the burst with a p99 of 832 ms for the widest class. But **the worst case overloaded it**:
the median was 2.9 s, the p99 17 s, and 2 dashboards failed. That commit also [held back wide dashboards](../wide-dashboards.md), and the run was not repeated cold.

## A year at 100 Hz

One series of 3,153,600,000 points in 301 windows, 3.8 GiB a copy, on 300 nodes: 6 on each of 50 machines, with `--memory 1GiB`. It lies on 274 of them.

```sh
bench --fleet fast --history 365d --slice 29h10m --end 2026-12-01T00:00:00Z --serial --class 365d,30d,1d,1m
```

| Range, anywhere in the year | Cold, ms, three times | Warm p50 / p99, ms | Through 50 gateways | Nodes | Requests |
|---|---|---|---|---|---|
| The year | 716, 606, 425 | 51 / 76 | 76 / **194** | 90 | 269 |
| 30 days | 100, 95, 77 | 38 / 54 | 44 / 72 | 22 | 62 |
| 1 day | 59, 27, 35 | 27 / 51 | 28 / 46 | 4 | 6 |
| 1 minute | 44, 48, 69 | 19 / 30 | 18 / 34 | 3 | 3 |

- **Cold** is after all nodes were restarted with their files out of the page cache, and had no connections. The ranges were asked for in that order, so the shorter ones found
  some pages that the year had read. The disks are virtual, and their hosts may have cached the files.
- **Warm** is through 5 gateways, which have connections to the holders. Each of the 50 gateways saw only four or five charts of the year. Through all 300, where each chart
  met a gateway with no connections, the year took **213 / 430** ms.
- **Memory.** The year reserves 3.9 MB and moves 0.34 MB. All nodes together allocated 4.5 MB for each chart, garbage included, beyond what they allocate when idle.
- **Exact.** One chart of each range was checked. Those of the year and of 30 days were checked bucket by bucket.

## Full ingest

2.4 million series at 3 million points/s for 15 minutes, by line protocol with 12,000 points a request, beside 10 dashboards/s. There were 8 nodes with `--memory 4GiB`
and the default 16 groups, each on a virtual machine of 4 cores with its own disk, and the generator on a ninth. The machines' traffic goes through tunnels that
use their cores, and their processors may differ. TLS and tokens were on. The commit is `d1720da`, and each fleet ran once.

```sh
bench --fleet FLEET --history 0 --rate 10 --warm-up 20s --duration 1m --windows 10 --fault external --fault-for 1m --recover-for 4m
```

One node got `kill -9` in minute 11 and stayed dead. Its copies were rebuilt on the others. No request failed, and in each run all 94 series that were checked were exact.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11: killed | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `wide`: write p99, ms | 126 | 108 | 141 | 115 | 113 | 118 | 186 | 116 | 167 | 122 | 212 | 197 | 139 | 115 | 110 |
| `thin`: write p99, ms | 438 | 188 | 259 | 165 | 253 | 307 | 227 | 192 | 255 | 368 | 795 | 700 | 281 | 326 | 596 |
| `wide`: memory, GB | 10.6 | 11.7 | 12.1 | 12.5 | 12.9 | 13.7 | 13.9 | 13.8 | 13.8 | 14.1 | 12.9 | 13.3 | 13.1 | 13.3 | 13.5 |
| `thin`: memory, GB | 13.9 | 14.6 | 15.0 | 15.3 | 15.6 | 16.9 | 16.6 | 16.5 | 16.7 | 17.0 | 18.0 | 17.0 | 16.2 | 16.4 | 16.7 |

The target for p99 is 1 s. Memory is the minute's mean of all nodes' anonymous resident memory, garbage included. It levels off in minute 6, when compactions
begin. Mapped slice files are page cache and come on top: counting them, the nodes ended at 26 and 31 GB.

| | `wide`: 40,000 devices of 60 fields | `thin`: 2.4 million devices of one |
|---|---|---|
| Cores of the nodes' processes | 8.6 to 9.5 | 9.9 to 11.2 |
| Cores of their machines, with the tunnels, before the kill | 15.2 | 17.2 |
| Memory for each copy of a series, with its unsealed points | 1.9 KB | 2.3 KB |
| The most that one node held, of 4,096 MiB | 2,320 MiB | 3,028 MiB |
| Log for each copy of a point | 10.3 bytes | 9.0 bytes |
| All writes to disk, over all nodes | 158 MB/s | 147 MB/s |
| Logs and checkpoints on disk | 3.9 GB | 3.8 GB |
| Slice files for each copy of a point | 1.4 bytes | 1.4 bytes |
| Seals and compactions, by the surviving nodes | 374 and 43 | 374 and 42 |
| Slowest write; dashboards' p99 in the worst window | 468 ms; 133 ms | 1,227 ms; 316 ms |

- The warm-up is not in the tables. In it `thin` creates all its series in one second, and about 700 requests got a 503 or were cancelled, and were sent again.
- An earlier run of `thin` on these machines **missed, with 1,045 ms** in the minute of the kill (commit `0a5b7d6`, before repairs slowed down on a busy link).
- **Devices with clocks of their own cost more.** Both fleets report at shared instants. With each point of `thin` up to 0.5 s late, on one machine for 5 minutes and
  with no check of those series (commit `f2f5255`), nodes of 4 GiB **refused a large part of the writes** from the third minute, and stayed within their memory. Nodes of 8 GiB took
  them on 13 cores, but with a **p99 of 0.5 to 1.8 s** in each half minute.

[ingest-0.2.0.md](ingest-0.2.0.md#overload) has the figures for overload, and for memory under floods.

## 1,000 nodes

50 machines of 2 cores and 8 GB, each with 20 nodes (`--cores 1 --memory 1GiB`), and a generator of 8 cores. Mutual TLS, 256 groups, commit `d1720da`.
The machines are virtual and their processors differ. Their traffic goes through tunnels that use their cores, and a round trip under load takes about 2 ms.

**All 1,000 nodes are gateways, and start cold.** Each of three runs made a new cluster and loaded a day of 2,400 series.

```sh
bench --history 1d --slice 13h --load-only
bench --history 1d --slice 13h --no-seal --rate 70 --warm-up 0s --duration 15s --windows 2 \
    --fault external --fault-for 50s --recover-for 10s --checks 5
```

The lost machine had the control leader. In the first two runs its 20 nodes got `SIGSTOP`, and in the third the machine was destroyed.
The window includes the start of the repair, 30 s later. No request failed, and all 339 checked series were exact.

| Window, ms in each run | p50 | p99 (target: 1,000) | Slowest | p99 of 200 series over a day | Write p99 |
|---|---|---|---|---|---|
| The first 15 s | 136, 144, 135 | 747, 761, 642 | 1,263, 1,210, 909 | 794, **1,210**, 679 | 115, 115, 260 |
| The next 15 s | 129, 124, 113 | 651, 525, 525 | 956, 1,143, 806 | 856, **1,143**, 715 | 143, 148, 78 |
| A machine lost, 50 s | 117, 113, 106 | 656, 751, 751 | 1,747, 2,148, 1,343 | **1,725, 1,639, 1,273** | 200, 166, 215 |
| After | 94, 121, 96 | 429, 726, 538 | 1,462, 1,167, 769 | 465, 906, 769 | 162, 107, 102 |

**The widest class misses 1 s.** It is 3% of the dashboards, so its p99 is its slowest or second slowest. Most of the slow ones come in the
6 s after the loss, before the control leader has told all gateways which nodes are gone.

A dashboard took 32 nodes and 62 to 79 requests on average, and one of the widest class about 110 and 300.

The cluster formed in 19.6 and 18.9 s in the first two runs, from the first process until all were ready. The target is 2 minutes. These figures are from the first run:

| | CPU, of a core | Resident, MiB | Connections, in and out |
|---|---|---|---|
| An idle node, 2 minutes after loading: median, 99th percentile (target: 1%, 64 MiB) | 0.37%, 0.63% | 32, 40 | 7, 10 |
| The control leader, idle | **14%** | **97** | 1,006 |
| The other two control replicas, idle | **1.2%** | **75, 80** | 1,006 |
| A node after 20 s of dashboards: median, 99th percentile | 0.9%, 7.1% | 46, 79 | 86, 584 |
| A node after 70 s of dashboards | 0.9%, 5.8% | 55, 103 | 173, 998 |
| The control leader, under load | 22% | 114 | 1,050 |

One other idle node was over 64 MiB, at **85**. A connection closes after 45 to 90 s without a call.

**A gateway that has one query cannot tell that the cluster is full.** With hundreds of gateways, overload brings timeouts instead of early refusals.
If the cluster may run out of cores, send clients to a few dozen nodes.

## Scale-out

A day of 2,400 series with live writes, and the usual skewed boards: the most popular is about 18% of the dashboards. After 48 s of warming up, the rate rose by 8% every 12 s. The
result is the last step at which no dashboard failed and every class had a p99 under 1 s.

```sh
bench --history 1d --no-seal --rate RATE --step-up 1.08 --windows 10 --warm-up 2s --duration 10s
```

Since these machines slow each other down, every size used **the same 48 machines and 16 generators**, as 8, 4, 2 or 1 clusters side by side.

| Machines in a cluster | Dashboards/s | Of linear | p50 / p99 of a day, ms | p99 of 200 series | Busiest node over the mean | CPU ms, requests, MB moved a dashboard |
|---|---|---|---|---|---|---|
| 6 | 196 | 100% | 71 / 531 | 750 | 1.13 | 23, 4, 0.37 |
| 12 | 457 | 117% | 85 / 547 | 688 | 1.15 | 22, 6, 0.43 |
| 24 | 846 | 108% | 115 / 581 | 757 | 1.09 | 23, 8, 0.47 |
| 48 | 1,452 | 93% | 114 / 489 | 636 | 1.18 | 25, 13, 0.47 |
| 48, again | 1,568 | 100% | 124 / 572 | 854 | 1.17 | 25, 12, 0.52 |

- The waits of clusters side by side are pooled, so the slowest of them sets the rate. That counts most against the size of 6. Taking 12 as the base, 48 machines reach **79%** and 86%.
- **Alone, a cluster of 6 is quicker**: 252 dashboards/s at 21 ms each, with the other machines idle. Against that, 48 machines reach **72%** and **78%**. The same 6 had
  answered 317 at 16 ms on commit `348bde0`, when fewer machines were running, which would make it **57%** and **62%**. We did not separate the commit from the hosts.
- At no step was the busiest node above 1.36 times the mean. The generators were not the limit: at the last good step of 48 machines each received 140 MB/s, and their waits were alike.
- **This day of data fits in each gateway's [copies](../../docs/internals/queries.md#copies-of-popular-runs)**, 388 MiB of about 440. With the copies turned off, 48 machines answered 914 a second, at 32 ms each and with the busiest at 1.45. Popular data that does not fit will lie between the two.

## Changing members

8 machines, commit `d7fccb1`, a day of 2,400 series, 70 dashboards/s and live writes for 3.5 minutes. A ninth node joined and had its share in 3 s. Another was drained and removed in 4 s.
Then all eight were restarted in turn, each when the one before was ready, in about 20 s. Of 14,700 dashboards and 8,300 writes, none failed or got a 5xx. The worst p99 of a class in any 30 s was 356 ms, and that of writes 161 ms.

## Sizing

These are rules of thumb from the runs above, for three copies with TLS, without the tunnels. Double the cores, for bursts and for a lost machine.

| For each | Allow |
|---|---|
| Million points kept | 5 MB of disk for two-decimal readings. Load a day of your own data, and read `shardline status` |
| Million points/s, 60 fields a line | 3 cores, 53 MB/s of disk writes, and 1.3 GB of disk for logs and checkpoints |
| Million points/s, one field a line | 3.5 cores and the same disk; 4.5 cores if each device has times of its own |
| Million series being written | 13 GiB of `--memory`, over all nodes; twice that if each device has times of its own |
| 100 dashboards/s over the last day | 2.5 cores, and 150 MB/s to the clients |
| 100 dashboards/s with weeks of history among them | 10 cores, and page cache for the ranges that people watch |
| 10 dashboards/s of 200 series x 90 days | 6 cores, and the same |
| GB of runs that many people watch | 8 GB of `--memory` on each gateway, for their [copies](../../docs/internals/queries.md#copies-of-popular-runs) |

- Run one node on a machine, with a disk of its own. Fewer, larger nodes make fewer calls for each dashboard.
- In a cluster of hundreds, send clients to a few dozen nodes. Those keep their connections and their copies, and can tell when the cluster is full.
- Put a balancer that prefers the node with fewest open requests in front of the gateways, as they sample popular series themselves. The Go client does that.
- Choose `--groups` for the size that the cluster will reach: at least one for each node, up to 1,024. It cannot be changed.

## The real fleet, by extrapolation

**Nothing in this section was run.** It is arithmetic from the figures above and from the formats, for 2.4 million series,
3 million points/s and 90 days: 23 trillion points. It assumes 1,000 nodes on 50 machines.

| What | Estimate | From |
|---|---|---|
| Disk | 38 TB a copy, 115 TB in all, 115 GB a node on average | 1.64 bytes a point. Noisier data takes more, up to 8 bytes for random bits |
| The fullest node | 124 to 136 GB | 1.08 to 1.18 times the mean, from `go run ./experiments/placement` |
| Files | 1.4 million of 27 MB, and 4,200 copies a node | A file ends at 16 million points |
| Manifest | 50 million runs, at most 2.6 GB a copy, 10 MB for each of 256 groups | 13 finished windows and up to 8 runs in the newest, at 52 bytes a run, or 12 if the series before has the same times |
| Memory | At most 7.2 GB a copy with the manifest, 28 MB for each of 256 groups | 1.9 KB a series, as at the end of the ingest run |
| Disk reads, 200 series x 90 days, cold | 0.8 GB from 2,600 runs, of the 3.2 GB that those series take | A cold chart of 90 days reads about a quarter of its series |
| Disk reads, 200 series x 1 day, cold | At most 35 MB from 200 to 1,600 runs | All of their bytes |
| Disk reads at 70 dashboards/s, nothing cached | 4 GB/s for the usual mix, and 56 GB/s if all are 200 series x 90 days | 4 and 56 MB/s a node |
| Repair of one node | 4 minutes, or 11 on links of 1 Gbit/s | 10 pieces of 11.6 GB (one group, one window) go to different nodes, at most 2 to each, at 96 MiB/s or a third of the link |
| Repair of one machine | 8 minutes on links of 10 Gbit/s, and over 20 on 1 Gbit/s | 2.4 TB lost and 2.8 TB moved: 57 GB to each machine, and up to 4 pieces to one node |
| One pass of the scrub | 19 hours | 8 MiB/s for a fifth of the time |

### What would break first

1. **Cold reads.** The runs above fit in the page cache, and the real fleet does not. If users spread over the whole history,
   disks set the wait rather than cores. The one run with files partly out of memory was overloaded. Plan on NVMe.
2. **Overload through hundreds of gateways.** Each admits queries by itself, so with one query each they cannot refuse early.
3. **Uneven reads of the newest week, with the default 256 groups.** A window has 768 copies of 11.6 GB for 1,000 nodes, so about 45% of the nodes
   take none of it. Use `--groups 1024`.
4. **The control leader.** It has a connection to every node, answers each query's request for a cut, and takes 14% of a core at 1,000 idle nodes.
5. **One popular device.** Gateways copy its runs, but each chart of it still asks one of its 3 replicas for a plan. Runs over 16 MiB, such as a week at 100 Hz, are not copied.
6. **Selectors that name no label's value**, such as `power` or `{turbine=~"T1.*"}`. They ask every group. So does any
   selector, of the groups that gained a label since the lists of labels were fetched, which is at most every 1 to 10 s.

