# What the checks showed of 0.3.0
Status: a record of runs on release 0.3.0. [performance.md](../../docs/performance.md) has today's figures.

No run had a wrong answer or lost a point. **The promises about time under overload are not always kept**: one run in three kept them all at the last commit, and 9 of 15 over all commits.
[history-check.md](../history-check.md) has the method.

## The history check

`check local --tls --tmpfs --seed N` ran with seeds 1, 2 and 3, on one virtual machine of 32 cores (AMD EPYC) whose host took about 8% of the busy time. The rules were the same throughout.
`--fault` split each run in two: the three seeds' 38 faults ran side by side on 24 cores, and their overloads on the other 8.

At commit `533cc19`, all three seeds kept every rule under faults:

| | |
|---|---|
| Requests | 536,307 |
| Acknowledged points; lost | 18,320,646; none |
| Fresh snapshots put in order; out of order | 79,505; none |
| Charts, patched lines and aggregates compared with the reference; different | 99,762, 60,881 and 21,944; none |
| Deletes | 10,192 |
| Probes of ranges not listed as unreachable; failed | 1,601; none |

In the overloads, memory peaked at 315 of 512 MiB, and two seeds broke a rule. These are all the runs, oldest first:

| Commit | Faults kept | Overloads kept | What broke |
|---|---|---|---|
| `5b5dc89`, at a load average over 100 | 2 of 3 | 2 of 3 | Seed 1: 23 charts got 503 `overloaded` in `missing-slices`, while the nodes were short of cores. Seed 1: a dashboard took 1.09 s in `abandoned`. |
| `1af01db`, on a busy machine | 2 of 3 | 2 of 3 | Seed 2: 104 reads got 503 `overloaded` in the second after a `split` healed (mended in `ee73bc5`). Seed 2: three writes took 1.0 to 1.2 s in `abandoned`. |
| `1af01db`, on an idle machine | Not run | 1 of 3 | Seed 1: a write got 503, for want of memory for requests, in `backfill` (mended in `533cc19`). Seed 2: two writes took 1.1 to 1.2 s in `backfill`, and the p99 of answers was 3.1 s in `crowd-and-pause`. |
| `d60a699` | 3 of 3 | 3 of 3 | |
| **`533cc19`** | **3 of 3** | **1 of 3** | Seed 2: a write took 1.03 s in `write-flood`, and a dashboard 2.7 s in `crowd-and-pause`. Seed 3: two elections in `crowd`. |

We did not find the cause of the slow requests or of the elections. The two cores' capacity varied from 17 to 44 dashboards a second, so the host may have a part in them.
Three runs a commit cannot show whether `533cc19` is worse than `d60a699`.

## The other checks

Only `5b5dc89` had all of them.

| Check | Commit | Result |
|---|---|---|
| Simulation: 10,000 seeds of the cluster, 10,000 of consensus, and 1,500 of deletes, refreshes and backups | `5b5dc89` | Passed |
| Simulation: 2,000 seeds of the cluster | `533cc19` | Passed |
| `TestFloods`, seeds 1 to 300 of six floods, cut short at 1,649 runs | `533cc19` | **Four failed.** In floods of writes, another client's chart took 1.01 s (seed 34) and its write 1.31 s (169). In floods of dashboards with a paused node, its chart took 105 and 102 ms where the test allows 100 (75 and 283). |
| Mutants | `5b5dc89`; `533cc19` | All 102 caught; the 3 newer ones caught |
| Stored data of every release, InfluxQL against `influxd`, and a walk through the contract | `5b5dc89`, `533cc19` | Passed |
| Upgrades from 0.1.0 and 0.2.0 under faults | `5b5dc89`, `1af01db` | Passed |
| Rewriting the files of 0.1.0 and 0.2.0 | `5b5dc89`, `1af01db` | Passed, after one failure of the check itself: it compared answers' lengths with their snapshot tokens, which grow |
| A rolling upgrade | `5b5dc89` | Passed |
| The tests of 0.2.0, against the new binary | `5b5dc89` | 10 passed. Two failed by intended changes: `admin retention` needs `--yes`, and `mean()` is answered. |
| Every share of memory full, with `--memory 256MiB` | `5b5dc89`, `1af01db` | Peaks of 193 and 190 MiB |
| The history check on five virtual machines of 2 cores, for 6 minutes, with cut links and power losses on one node and on all | `5b5dc89` | Every rule kept: 121,177 requests, 4.7 million points, 25,883 charts |
