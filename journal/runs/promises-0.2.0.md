# What the checks showed of 0.2.0
Status: a record of runs on release 0.2.0. [performance.md](../../docs/performance.md) has today's figures.

These figures are from before load control was rebuilt. [history-check.md](../history-check.md) has the method and later findings.

## Results

At commit `2e4aa16`, the whole check ran with seeds 1, 2 and 3, on 5 nodes with TLS. Each run had a virtual machine of 4 cores, which the
nodes and the check shared. These are the three together, without their overloads:

| | |
|---|---|
| Requests | 298,101 |
| Acknowledged points; lost | 13.5 million; none |
| Fresh snapshots put in order; out of order | 44,676; none |
| Charts compared with the reference; different | 64,262; none |
| Probes of ranges not listed as unreachable; failed | 1,450; none |
| With one node faulty: requests that failed through another | none |
| With one node faulty: slowest chart, slowest write | 358 ms, **1.48 s** (in one `power`; otherwise 507 ms) |

Two runs broke a rule, both by calling a backlog an overload. In one, **99 reads got 503 `overloaded`** in the 2 s after a `split` had healed, with
every node ready. In the other, 3 charts got it through a stuttering node, in place of `unavailable`. A further run of three splits had 5 such refusals after one.

At the same commit, two more runs kept every promise: an upgrade under load from 0.1.0 (`0d2d7b2`), with faults before and after, and six faults on 70 nodes,
where selectors go through scouts.

`go test ./check -run TestDashboard -interval 1s` runs the 200-series dashboard at full size, 518 million points, in
about 3 minutes.

## Overloads

These are the worst figures of the same three runs. The capacity was 43 to 77 dashboards a second, and the floods got at least 74% of it.
No request of a flood got `unavailable` or a wrong answer, none of the other client's failed, and no election was held.

| `--fault` | p99 of answers | p99 of refusals | The other client's slowest dashboard | Its slowest write | Most memory of a node |
|---|---|---|---|---|---|
| `flood` | 1.02 s | 751 ms | 592 ms | **1.42 s** | 165 MiB |
| `crowd` | 1.06 s | 817 ms | 1.12 s | 365 ms | 199 MiB |
| `huge` | 3.1 s | 386 ms | 629 ms | 425 ms | 328 MiB |
| `abandoned` | 244 ms | 198 ms | 649 ms | 327 ms | 298 MiB |
| `slow-readers` | 1.97 s | 727 ms | 643 ms | 325 ms | 192 MiB |
| `backfill` | 797 ms | none | 833 ms | 402 ms | 273 MiB |

On so few cores the 1 s limit is not reliably met. Two writes missed it in one of these runs. Of eight runs at `1847772` and `d6f23c0`, seven missed it somewhere:
with a write of up to 1.47 s, a dashboard of 1.18 s, or refusals with a p99 of 1.24 s. No run has an overload and a failed node at once.

## Mutants

| Without | Faults | The check reports, at `2e4aa16` |
|---|---|---|
| `cut-wait` | `pause,kill,stutter` | 533 reads that miss an acknowledged write |
| `restart-rule` | `old-majority` | 30,821 such reads, lost points, and tokens that give other bytes |
| `duplicate-check` | `kill` | wrong refusals and replay counts, and times with two values |
| `sealed-duplicates` | `kill` | wrong refusals, and times with two values |
| `fsync` | `power-all` | a cluster that never comes back |

## On separate machines

Seven machines of 4 cores, with TLS and tokens, and an eighth for `check remote`: 57,700 requests in 4 minutes, at commit `2e4aa16`. Every promise was kept.
The machines are virtual, their traffic goes through tunnels that use their cores, and their processors differ. Requests are those through the other nodes.

| Fault | Requests | Failed | Slowest chart | Slowest write |
|---|---|---|---|---|
| Power loss on one machine | 1,855 | 0 | 260 ms | 239 ms |
| One cut off | 2,129 | 0 | 219 ms | 188 ms |
| One cannot send | 2,137 | 0 | 237 ms | 236 ms |
| One cannot receive | 2,163 | 0 | 228 ms | 478 ms |
| Three cut off from four | 746 | 362, as allowed | 4.9 s | 2.7 s |
| One disk at 20 operations a second | 3,042 | 0 | 55 ms | 191 ms |
| Four clocks set off by −2 days to +3 hours, for the rest of the run | 2,441 | 0 | 49 ms | 145 ms |
| One paused | 2,032 | 0 | 218 ms | 283 ms |
| One destroyed and replaced | 12,037 | 0 | 244 ms | 369 ms |

All seven also lost power at once, twice. None of 2.8 million acknowledged points was lost, 10,128 snapshots were in order, and 14,872 charts equalled the reference.

## Pausing and killing each node

```sh
shardline bench --dir data --devices 4 --history 90d --fault pause:each,kill:each --write-every 100ms --duration 10s --windows 4
```

Six nodes with 2.3 billion points, and `bench`, shared one virtual machine of 8 cores, at commit `2e4aa16`. Each fault lasts 10 s, at 70 dashboards a
second. The targets are no failed request, the slowest dashboard under 1 s, and a write p99 under 1 s. No request failed or got a 5xx, and all 646 checked series were exact.

| In ms, for node | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Paused: slowest dashboard | 259 | 227 | 259 | 209 | 219 | 227 |
| Paused: write p99 | 244 | 212 | 41 | 37 | 31 | 34 |
| Killed: slowest dashboard | 346 | 183 | 167 | 227 | 166 | 210 |
| Killed: write p99 | 143 | 111 | 44 | 34 | 22 | 28 |

In the windows after the faults, the slowest dashboard took 346 ms. A run at `f343aa2` met the targets too. One at `d6f23c0` did not in its first 25 s, just after all nodes
had started on stored data: charts of 7 days or more got 306 answers of 503, and **took up to 13 s** with their retries. The run above began the same way without that, and the cause is not known.
