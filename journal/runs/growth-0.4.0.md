# Growth, many files and the whole job, before release 0.4.0
Status: a record of every run. [benchmarks.md](../../docs/internals/benchmarks.md#the-experiments) has the commands. All ran on one host.

## Growing from 3 nodes to 100

`growth.sh grow`, with nodes of one core whose files are in memory. 25 writes of 12,000 points and 10 dashboards a second go to the first three nodes, and none is retried. The load outlasted each growth but the first, and no checked series was wrong.

| Build | Cores | Until 256 groups | Requests | Failed | Slowest, ms | Series checked |
|---|---|---|---|---|---|---|
| `feef609`, with `--memory 512MiB` | 22, shared at a load of up to 175 | 670 s | 21,116 | **212 writes, 18 charts** | 31,434 | 138 |
| `2e607aa` | 6, shared at a load of over 100 | 212 s | 12,569 | **22 writes, 33 charts** | 11,118 | 79 |
| `9b48daa` | 6 of its own | 159 s | 12,611 | **2 charts** | 1,295 | 88 |
| The same, logging the gateways' queues | | 208 s | 8,489 | 0 | 876 | 54 |
| `ef12d3c` | | 155 s | 9,463 | 0 | 734 | 64 |
| | | 153 s | 9,389 | 0 | 843 | 66 |
| | | 153 s | 9,502 | 0 | 939 | 62 |
| `bdcf717` | | 172 s | 8,394 | 0 | 1,076 | 58 |
| | | 173 s | 8,443 | 0 | 1,158 | 58 |
| | | 149 s | 8,401 | 0 | 1,184 | 61 |

The failures were refusals, and [usual-rate](../usual-rate.md) has their causes. The second row shows what remains: nodes that wait seconds for a core still refuse. A shorter run on `feef609`, of the join alone, was for a profile, and its failures were not counted.

### Writes afterwards

`growth.sh peak` on `ef12d3c`, in million points a second, with the nodes' cores in brackets. The 100 nodes and the generator share six cores, so this shows what a write costs, and not how well it spreads over machines.

| | 12,000 points of 200 devices | 5,000 points of one device | Bulk |
|---|---|---|---|
| Grown, with 256 groups | 1.90, 1.60, 1.58 (4 to 5) | 4.54, 4.93, 5.60 (4) | 30.3, 26.1, 37.3 (4 to 5) |
| Born with 200 groups, and empty | 1.70, 2.16, 2.02 (2) | 4.44, 5.63, 5.45 (4 to 5) | 34.1, 38.8, 35.5 (4 to 5) |
| Born, with the same series | 1.76, 1.66, 1.55 (5) | 5.55, 5.01, 4.57 (4) | 34.8, 28.6, 20.6 (4 to 5) |
| Grown over born, by medians | 97% | 98% | 106% |
| Grown over born and empty | **79%** | 91% | 85% |

The empty clusters took turns with the grown ones. But the first load is older than the grown cluster's own points, and in an empty cluster it took under half the CPU. So we ran three more that held two minutes of the same series, half an hour later.

Two earlier grown clusters took 1.47, 4.01 and 15.4 million on shared cores (`2e607aa`), and 2.41, 5.77 and 26.9 million on their own (`9b48daa`).

## Many files

`counts.sh` on `ef12d3c`, in one run: six nodes whose files are in memory, on cores that other work shared. Unlike [the earlier runs](../messages-at-scale.md#many-files), every slice has a side file. Those with 1.4 million slices were not repeated.

| Slices in the cluster | 46,875 | 93,750 | 187,500 |
|---|---|---|---|
| Slices and side files on one node | 45,334 | 90,650 | 181,283 |
| A node's live heap, MB | 43 to 55 | 79 to 111 | 124 to 186 |
| Cores in the 30 s after the load, all nodes | 1.0 | 0.8 | 0.7 |
| CPU ms to load a window, and to merge and sum it up | 32, 47 | 43, 53 | **70**, 63 |
| An hour of one series, and of 40: median ms | 3.1, 7.4 | 3.9, 10.6 | 3.7, 9.5 |
| All of one series, in 3,125 to 12,500 slices | 75 | 175 | 327 |
| The same on the grid | 10 | 20 | 54 |
| Killed, until it has audited all and is ready | 0.7 s | 1.4 s | 2.2 s |
| Its disk lost, until it is ready | 17 s | 41 s | 72 s |
| CPU-seconds of all nodes for that | 32 | 77 | 170 |

A first run, on `2e607aa` and a busier host, took 73, 101 and 526 ms for that chart on the grid. Half of the last was a search through all the chart's slices for each page, which is now a binary search.
Its restarts took 1.1, 1.4 and 3.8 s, and its lost disks 49, 73 and 122 s. A run without side files was stopped after its first size, where those took 0.7 and 25 s.

Loading a window still gets dearer as the windows add up, and we did not find out why. A group here has 12,500 of them, where 90 days of the default have 13.

## The whole job

`whole-job.sh` (now `window-close.sh`) on an idle host of 32 cores and one disk, with eight nodes (`--cores 4 --memory 6GiB --cache 24MiB`) and four generators. The history is 102 days of 4 `scada` turbines, or 2.6 billion points.
One node is lost 35 s before a window closes. At the close 11 days expire, and the other seven restart in turn. Waits are counted from 40 s before the close until 60 s after it.
The builds took turns: `0b4663a`, from before [the usual rate](../usual-rate.md), and `7f5d394`. Each pair ran at a lower rate because the one before had missed.

| Million points and dashboards a second | Build | Host busy | Failed | p99 ms: posts | 1 hour | 1 day | 30 days | 90 days | 200 series of 90 days |
|---|---|---|---|---|---|---|---|---|---|
| 3 and 70 | Old | 87 to 94% | **20,508** | **95,850** | **1,970** | **2,460** | **8,950** | **10,090** | **10,100** |
| | New | 76 to 90% | **25,105** | **99,300** | **3,150** | **3,820** | **8,540** | **10,180** | **10,280** |
| 2 and 46 | Old | 45 to 55% | **2** | 670 | 140 | 220 | 700 | 600 | **3,320** |
| | New | 37 to 53% | **1** | 430 | 170 | 240 | 480 | 990 | **2,260** |
| 1 and 23 | Old | 22 to 39% | 0 | 260 | 60 | 100 | 340 | 410 | 480 |
| | New | 22 to 36% | 0 | 240 | 80 | 110 | 250 | **1,120** | 920 |

No checked series was wrong, of over 500 in each run. A class of 90 days has 60 to 220 requests, so its p99 is nearly its slowest.

- **The job began too soon after the load.** That had ended 45 s before, and its merges and tiers were only partly done: 1.3 to 1.8 GB were left. At the full rate they never ended, and the host read 0.9 to 1.6 GB a second.
  So these runs are harder than the job.
- **At two thirds, the tiers were done by the close.** From 20 s before it, no class of dashboards of the new build had a p99 over 950 ms in any 20 s.
- **At the full rate the writes collapsed** from the first period on, and a sixth to a quarter of the posts were sent. Each node refused up to 4,000 a second, and a refused device opens a new connection, on the same cores. We have no profile of it.
- **Posts have a p99 of about 1,050 ms in the 20 s with most restarts.** A device whose node stops tries another at random, and pauses for 1 s if that is the lost one.
- **A node that is told to stop does not hand over its leads**, so each restart costs an election of about 300 ms.

### The full rate on a rested cluster

One more run, of `f149a90`, had all its tiers, files in memory and 26 cores of a shared host. It counted from 120 s before the close until 150 s after it. **It failed too**: 235,577 requests failed, posts fell up to 227 s behind,
and the dashboards' p99 ran from 2.8 s for an hour to 10 s for 90 days. None of 4,237 checked series was wrong.

- After 40 s of warm-up the nodes used 8.2 cores and the generators 3.5, with no refusal.
- The trouble began over a minute before the close, and before any node was lost. For those 90 s the machine's own host took 15 to 24% of its time.
- **It did not recover** when that fell to 1 to 5%, although by then a node was lost and the others were restarting, in over 20 s each. The nodes used 8 to 12 cores, and the four posting generators about 3.3 each, against 1.0 at first.

Devices that have fallen behind send without a pause, and open a new connection after each refusal. On one host that takes the nodes' cores, so we cannot say whether nodes on machines of their own would recover. That is the run to make next.

### Whether that is new

16,000 devices posted to six nodes that shared five cores with their generator, and all nodes were paused for 4 s. Three builds ran at once, one time each, and **all three fell 39 to 42 s behind**.
0.3.0 failed one request, `fe3264d` seven, and `2a37c9a` none. Their nodes and generator then filled the five cores. So posts that have fallen behind on a full host do no worse than before. That run had no dashboards.
A first try with 30,000 devices did not count, as the generator ran out of descriptors.

### At a small size

A first run, of `9b48daa` on six shared cores, had six nodes, 375,000 points and 15 dashboards a second, and 30 days. No request failed, and the worst class's p99 was 1,250 ms. Its expiry did not start, as the script sent it to the node that was restarting.
