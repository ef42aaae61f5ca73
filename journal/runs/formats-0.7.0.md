# The formats of version 7, measured together

Each part's own entry has what it gains by itself. These runs have all parts, beside 0.6.1.

## A live week

`waysin -live 168h -fleet lines -devices 4 -each 4 -groups 1 -every 100s`, with 181 million points, read back. There was one run of each, begun together on four busy cores, so trust the bytes more than the times. The new build is `dc07c8a2`, from before the changes to [levels](../life-of-levels.md).

| For a point | 0.6.1 | New | Target |
|---|---|---|---|
| CPU, ns: posts; seals and the rest | 557; 1,900 | 338; 1,769 | |
| In all | 2,458 | **2,107** | Half |
| Bytes to disk: posts; seals and the rest | 25.8; 130.7 | 10.4; 65.7 | |
| In all | 157 | **76** | 60 |
| Bytes between zones | 92 | **34** | 30 |

An earlier run of 0.6.1, without the window's last merge, gave 2,357 ns, 152 and 90 bytes. The `mixed` fleet then gave 2,333 ns, 108 and 63. A model had said 130 and 90.

Scaling `--slice` down would have been simpler than a quick clock, but levels have steps of real minutes, and would not have been built. The simulation was the other choice. We did not try it, since a week of heartbeats would outweigh the points.

## Posts and backfills

`waysin` on three nodes of a quiet 32-core machine, three times in turn, with the same builds. Posts use TLS. Three clusters ran at once, each on its own cores. The host withheld time in the first pair of runs.

| | 0.6.1 | New |
|---|---|---|
| 100 posts a second: p50, ms | 61.9, 61.2, 61.4 | 4.0, 3.6, 3.8 |
| 10,000: p50 | 86, 80, 78 | 17, 13, 13 |
| Their p99 | 144, 131, 127 | 34, 32, 30 |
| Their CPU, ns a point | 2,509, 1,998, 1,896 | **3,655, 3,452, 3,833** |
| 32,000 from 16,000 connections, on four cores: p50 | 272, 90, 87 | 40, 30, 29 |
| Their CPU, ns a point | 3,322, 1,728, 1,695 | 2,079, **2,123, 2,175** |
| Their failed tries, counting the warm-up; not traced | 112,633, 9,282, 0 | 18,051, 0, 5,701 |
| A backfill of `scada`: CPU, ns a point | 679, 514, 553 | 686, **602, 665** |
| Its bytes to disk | 13.3, 13.1, 13.1 | 13.8, 14.0, 14.1 |

The 32,000 were meant to saturate the nodes, but they used under three of the four cores. The tick then still spends idle ones, so this is no measure of posts for a CPU-second at saturation.

## A burst of dashboards

`bench --fleet mix --devices 4 --history 7d --json-answers --warm-up 15s --burst 700 --duration 12s --fault pause:busiest --fault-for 10s`, on six nodes of that machine, four times in turn. The new build is `a418fd7d`. No request failed, and all 490 checked series were exact.
The host withheld much time in the first three runs, which are the first two of 0.6.1 and the first of the new build. So compare the last two pairs.

| | 0.6.1 | New |
|---|---|---|
| p99, healthy, ms | 825, 273, 77, 64 | 312, 49, 56, 49 |
| p99 with a node paused | 360, 132, 117, 75 | 150, 66, 65, 46 |
| p50 of 200 series over 7 days, healthy | 438, 166, 66, 61 | 127, 45, 42, 44 |
| CPU of a dashboard, healthy, ms | 64, 58, 49, 41 | 61, 47, **50, 46** |
| The same, with a node paused | 52, 50, 48, 42 | 47, 43, 44, 34 |
| The slowest write, with a node paused | 499, 125, 105, 107 | 371, 19, 21, **257** |

## Scripts of known bugs

At `5d8cfa1e`, 115 of 122 scripts on losses, deletes, recovery, answers, limits and nodes passed. Six of the others are among those that [failed before](fixes-0.7.0.md), and `known_k17_posts_never_catch_up` had too few cores to start.

At `4aa7d487`, all 268 scripts of `bugs` and `faults/nodes` ran, six at a time on three cores, each in a network namespace. 257 passed, and **11 did not**. Where one needs an older program, that was 0.6.1.

| Script | Why | Run again alone |
|---|---|---|
| `known_k4_upgrade_expires`, `short_windows_at_clock_change`, `unavailable_omits_ranges`, `override_keeps_old_cut`, `override_restarts_healthy_group`, `whole_series_uneven_domains` | They [failed before](fixes-0.7.0.md) | No |
| `new_node_takes_live_identity` | `status` failed in its set-up, 3 s after a node had moved | Passed |
| `named_token_overloaded_after_restart` | Its set-up found the starved cluster refusing the load | Passed |
| `recheck_after_overlap` | A file that the store had lost was not mended. Its later backups uploaded new files, so we take it that the cluster had merged that one away | Passed |
| `known_k17_posts_never_catch_up`, `woken_node_stalls_the_others` | They need five and eight cores | Both passed on eight, at `3a4178ba` |

## The soak

At `e0dee513` it ran its 24 rounds on eight cores, whose idle time other jobs took. No request failed, and no answer was wrong. But **it failed its rule on leaks, and that is not traced.**

| Lowest in a round, on the highest node | Round 2 | 8 | 12 | 13 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|---|
| Heap, MiB | 125 | 188 | 188 | 181 | 191 | 202 | 200 |
| Resident, MiB | 295 | 510 | 550 | 539 | 537 | 573 | 568 |
| Mappings | 201 | 215 | 223 | 271 | 271 | 272 | 272 |

From the second third to the last, one node's lowest went from 365 to 505 MiB resident, and from 201 to 272 mappings. The other four, and every heap, kept to the rule.
The mappings rose in one step and then stayed for twelve rounds, which looks more like new threads than like a leak. But that node's own rounds were not printed, and its log shows nothing unusual then. A failed soak now prints each node's.

## The README on two cores

At `3c265316`, in a fresh clone with an empty build cache, the demo was up after 170 s and answered its `psql` line. The four commands of "Your own data" worked, and `make quick` then passed in 179 s. The whole `go test`, and an installed build, were not run there.

## Exports that disagreed

`scripts/race.sh` failed once at `a44caa9d`, with no race, and eight times "a chart differs from the reference". It had passed twice on the same product code.

The six that it printed are exports of single series of one board, through node 1. Each "does not follow from the points in" one export of that board through the same node. That export began a second after the `pause` fault did, and took 11.8 s. The six began 4.6 s after it.
The script removed the record. It now keeps that after a failure.

**The check was wrong.** Only its probes export single series: after an `unavailable`, they ask for a range that the error did not list, which is mostly a gap between two pieces, or all time before the first.
The check expected an empty line for a named series, as a chart has. An export is only points, so it has none. That shows only if a probe's fresh snapshot is also read whole, as when a pause has stopped the cut.

We had suspected coded rows, heads at old snapshots and resumed exports. Two runs with more exports and harder faults showed nothing, as with two nodes down an error lists everything.
A third gave the exports timeouts of 5 to 65 ms, and read each probe's snapshot whole. It failed 46 times with the same message and the same shapes of range, and each time the only difference was that empty line.
The first record is gone, so this is an inference for it, but all six of its ranges were at most three ticks long, or ended at the board's first points.

The load now also exports parts of a board at every eighth snapshot, so such exports are compared in each run.
