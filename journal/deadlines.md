# Turns by deadline, and what a burst waits for

Status: current. [load.md](../docs/internals/load.md#cores) has the rule. It goes on from [short-charts-at-the-peak](short-charts-at-the-peak.md).

## The order of turns

The class that had lately used least went first, and larger classes had a handicap. So a burst's long charts went last in each of their rounds, and were its whole tail.
Oldest first mends that, but lets a flood's old requests pass new small ones. Shortest first was three times worse.

A query's deadline is now its start plus its class's rank, where all of the capacity is worth some time. The table is `burstOfAllSizes` on three seeds at 1.15 times the capacity: p75 and p99 in ms.

| All of the capacity is worth | An hour | A day | A week | The widest | p99 of all |
|---|---|---|---|---|---|
| For ever, as before | 129, 720 | 67, 189 | 271, 548 | 1,623, 2,509 | 1,751 |
| **4 s** | 127, 501 | 121, 240 | 430, 605 | 1,573, 1,931 | 1,622 |
| 2 s | 193, 548 | 187, 376 | 525, 770 | 1,332, 1,763 | 1,353 |
| 1 s | 335, 665 | 359, 512 | 550, 738 | 1,250, 1,764 | 1,279 |
| 0.5 s | 338, 500 | 370, 490 | 484, 593 | 1,441, 1,805 | 1,454 |
| 2 s, and age counts only from 400 ms | 112, 590 | 102, 399 | 486, 626 | 1,453, 1,749 | 1,470 |

At 0.9 times the capacity, 4 s changed no class's p99 by over 15%.

On real processes, six nodes shared four cores, and a burst asked for about 1.2 times those. These are the p50 and p99 in ms of three runs each, taken in turn.

| | An hour | 200 series of a week | All |
|---|---|---|---|
| As before | 74, 399; 68, 806; 107, 782 | 2,400, 3,090; 3,117, 3,475; 2,667, 4,045 | 91, 3,029; 99, 3,330; 132, 3,127 |
| **4 s** | 66, 670; 78, 890; 96, 1,640 | 1,978, 2,925; 1,994, 2,614; 2,623, 3,529 | 92, 2,384; 123, 2,498; 143, 3,204 |
| 2 s | 204, 1,387; 271, 1,288; 423, 1,324 | 2,644, 3,588; 1,902, 2,585; 2,029, 2,819 | 346, 3,166; 464, 2,335; 522, 2,713 |

```sh
shardline bench --devices 4 --history 7d --rate 30 --burst 700 --warm-up 3s --duration 7s
```

We took 4 s. The worst class gains a sixth to a quarter, and short charts pay a little. A shorter time multiplies their median and gains no more. No order makes up for a lack of cores.

Two bounds keep the fairness. Age counts for at most 2 s, so no flood passes a class that has used little. And it counts only among queries, since every query waits for the writes that it would pass.

## One line for long charts

In the lean target's burst, the widest boards had a p99 of 690 ms and an hour's 150, where each class may have 400. Long boards of different clients took turns, so all ended about when the last did. And in a fault, calls of 3 to 30 ms of work waited 500 to 800 ms in each round.

`burstOfAllSizes` showed little of this, as its widest board takes 500 ms at any load. So `experiments/lost/lean-turns.patch` models that burst on real gates: eight uneven nodes, the mix of classes, and four rounds for a long board.
Cells are the p99 in ms of an hour, a day and the worst class, on six seeds. The loads are 1.3, 1.45 and 1.65 times the work that was measured, for what else takes the cores.

| | 1.3 | 1.45 | 1.65 |
|---|---|---|---|
| Deadlines, as before | 60, 84, 605 | 63, 95, 1,008 | 67, 130, 1,826 |
| All classes nearly by age, until a step has waited 500 ms | 105, 153, 412 | 216, 286, 571 | 279, 360, 1,827 |
| Only the long classes in one line, until a step has waited 600 ms | 60, 203, 416 | 63, 335, 616 | 66, 506, 1,737 |
| **That, and light rounds wait as shorter queries** | 62, 200, 353 | 64, 324, 570 | 68, 562, 1,741 |
| One line, never given up | 60, 203, 416 | 63, 335, 616 | 66, 626, 1,234 |

The second row makes short charts pay, and breaks `TestShortChartsPassLongOnesInABurst`. The last lets a flood hold up every other long chart. The chosen one costs the widest boards of a day, which count as long.
We built it with 500 ms. In `burstOfAllSizes` at 1.15 times the capacity, the one line also takes an hour's p75 from 127 ms to 73, and its p99 from 501 to 462.

[Light rounds](short-charts-at-the-peak.md#what-gained-nothing) had lost before, as they kept their age and passed all short charts. Now they count as new. In their own size's class, a flood's light rounds held up a bystander's small chart for 640 ms, so they go no lower than the largest short class.

A flood from one client kept that line just short of jamming, and another client's long charts stood in it.

| The other client's slowest chart, in the simulation | ms |
|---|---|
| Before the one line | 943 |
| With it | 1,140 |
| A client with several queries waiting jams the gate | 824 |
| **A modest client's query counts as a second older** | 296 |

## Where a chart waited

The log had only a chart's longest call, which left half of its time unexplained. It now [divides all of it](../docs/internals/load.md#where-a-chart-waited).
A call's goroutines wait side by side, so its time is divided in the ratio of their sums. Stolen time is a turn's length less its thread's CPU time, which takes four system calls a turn. That was 1.2% of a burst's CPU, so one turn in eight is timed. The ratio first counted a call's 16 goroutines as each other's queue, and made a wide board's own work look a quarter of what it was. A turn whose goroutine changed threads counts as work.

## A paused control leader

With `--fault pause:busiest`, about three bursts in ten had a p99 of 210 ms in place of 60. The new log line put those waits in `Snapshot`.
The paused node led the control group, and had just sent an entry. Its followers could not tell whether that was committed, so reads from a majority waited 260 ms for the pulses' verdict and an election. The benchmark's pauses begin on the beat of its writes, which makes that likely.

| Option | Slowest chart in the simulation |
|---|---|
| As before, 16 seeds | 197 to 266 ms |
| Followers that keep a read waiting campaign once the table of liveness calls the leader quiet | 108 to 182. They never call it, so it got the extra time of a new connection |
| That, and they skip the leader's turn to campaign | 82 to 279. The first one asks before the others have doubted |
| **They send a ping of their own, of 40 ms**, 19 seeds | 109 to 138 |

On real processes we saw the fault twice before the change, with waits of 252 and 278 ms. In eleven runs after it no pause met such an entry, so the gain is measured only in the simulation.

We first meant to have the followers commit the entry themselves, as a majority has it. **That gives wrong answers.** A leader that is only slow may not have heard their acknowledgements, and would answer a later read with the older cut. An election is always safe.
