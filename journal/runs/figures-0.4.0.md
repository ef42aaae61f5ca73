# The runs behind the figures of 0.4.0
Status: a record of runs on `826bfb9`. [performance.md](../../docs/performance.md) has those that count.

Two clusters of 16 machines ran at once, one with `scada` and one with `mixed`, each with eight generators and a fixed start time.

## Runs that did not count

A generator first catches up on the live points that it missed, which took 9 to 15 s. We had allowed 11, so some missed their start, and most of those that began right after a restart found no node.
Such a run offers less than it says, and looks better. Count the requests before reading a p99.

| Run | What was wrong | Worst class's p99, ms: healthy / paused |
|---|---|---|
| `scada` on the grid, twice | Everything was cached, and no node was paused | 104 / 153, 184 / 133 |
| `scada` on the grid, a 64th cached | No generator started | |
| `scada`, `lttb`, an eighth cached, three times | Three or four generators | 371 / 296, 280 / 290, 237 / 267 |
| `scada` under retention, a 64th cached | Three generators | 124 / 111 |
| `mixed` on the grid, and by `m4` | Two generators and one, with tiers unfinished | 110 / 235, 263 / 245 |
| `mixed` on the grid, repeated | Seven generators | 124 / 144 |
| One cold chart of `mixed` on the grid | Tiers unfinished | 1,217 after the restart, and 439 to 969 for other boards |

The three `scada` runs with an eighth cached that count, and the steps from 70 a second, ran while the nodes built side files for a billion points of other series. The 59 a second is from before that: four generators of a step that was meant for 120.
One generator's machine was lost in or just after the run under retention, so its waits are missing.

## What we did not explain

- On the grid, `scada` is refused at 500 dashboards a second while 28 of 64 cores are busy. A dashboard then costs about 58 ms of CPU, so the cores would allow about 1,100. The gateways' limits are the first thing to look at.
- `mixed` by `lttb` with a 64th cached read 119 GB in half a minute, or about half of what the disks allow on average. The bursts probably filled them. One request was refused as `overloaded`.

## A test that failed by chance

After `51b9875`, `TestSplitsUnderFaults` found 4 splits in the six seeds of its refreshes, and wanted six. No promise was broken. Over 120 seeds there were 608 splits before that commit and 600 after, and the same 20 seeds had none in both.
Three of the six are among them: their clusters are born with all the groups that they want. The test still runs those, but follows each with a cluster that can grow, and wants a split for every run.
A reviewer agreed, but found that this asked less of each cluster that can grow: 1.5 splits, where the old seeds happened to ask for 2. It now wants those 2 as well, in every case.

## Earlier builds on one host

These are of `3fd4bd7`, in three runs that alternated with 0.3.0. The last columns are that build on the grid.

| 700 users and a burst, ms | 0.3.0 | 0.4.0 | On the grid |
|---|---|---|---|
| p50 | 9.7 (9.5-12.3) | 10.6 (9.8-11.3) | 7.2 (7.2-7.5) |
| p99 | 94 (93-97) | **101** (100-107) | 23 (21-23) |
| p99 with the busiest node paused | 107 (96-238) | **168** (116-227) | 51 (48-219) |
| CPU a dashboard | 35 (34-39) | **41** (39-42) | 12.4 (12.0-12.7) |
| Slowest write | 15 (14-22) | 16 (16-17) | 7 (7-8) |
| Slowest write with that node paused | 112 (111-287) | 215 (101-260) | 109 (99-290) |

With `--serial --class 1hx200,1dx200,7dx200,30dx200,90dx200`, after 15 s of warm-up:

| 200 `scada` series: CPU ms | 0.3.0 | 0.4.0 | On the grid | `m4` on the grid | Wall ms: the same four |
|---|---|---|---|---|---|
| 1 hour | 19 (19-19) | **23** (22-23) | 25 (21-26) | 26 (24-31) | 8, 10, 9, 10 |
| 1 day | 53 (51-54) | **61** (60-66) | 32 (26-33) | 41 (38-46) | 14, 16, 14, 17 |
| 7 days | 163 (150-163) | 160 (157-164) | 29 (21-29) | 40 (39-44) | 36, 35, 14, 18 |
| 30 days | 205 (193-224) | **236** (227-239) | 26 (23-28) | 43 (40-49) | 48, 48, 14, 19 |
| 90 days | 318 (306-348) | **402** (383-406) | 38 (34-38) | 42 (40-50) | 67, 74, 17, 20 |
