# Why a short chart waited at the peak

Status: current. [load.md](../docs/internals/load.md) has the rules, and [benchmarks.md](../docs/internals/benchmarks.md#the-experiments) the job.

## The problem

On eight machines that were 40% busy, a chart of 20 ms of CPU had a p99 of 210 ms. With a burst of 700 dashboards it was over a second, and 1 to 2% failed.

We ran `wholejob --nodes 2 --cores 2` at up to 2.6 times the full load for each core, on a busy host, and read Go's execution traces: for each kind of goroutine, how long it was runnable, and where it was blocked.
Each figure from there is of one run, and runs of one build differ by a factor of two. The simulated figures repeat.

## The causes

| Cause | How it showed | Cure |
|---|---|---|
| A tick of posts | 300 to 1,000 goroutines were runnable at once. Go has no priorities, so each hop of a chart, and each of its reads, waited up to 230 ms | Posts are read in rounds, by [few goroutines](../docs/internals/writes.md). The longest such wait fell to 17 ms |
| Equal turns between classes | A short chart got one core, or one place for reading, among as many as there were classes. It waited up to 1.4 s for a place | The class that has lately used least goes first |
| Wrong classes | A run counted as 200 µs of disk. So 200 series of one hour, 8 ms of CPU, stood in the queue of charts of 130 ms | A run counts for no more than the disks are measured to take |
| The gateway | After one slow chart, its class ran one at a time. The next waited 150 ms to see if a flood would follow | Three short charts may meet with no such wait |
| A seal | Every replica planned it at once, outside the turns, and so on the spare threads. Messages waited up to 190 and 250 ms | It is planned in turns, and writing files gives way each millisecond. They then waited up to 29 ms |

## The order of turns

`burstOfAllSizes` in the gateway's tests, over three seeds: p50 and p99 in ms, at 0.9 and 1.15 times the cores' capacity.

| | A day, 0.9 | A day, 1.15 | Widest, 0.9 | Widest, 1.15 | Failed at 1.15 |
|---|---|---|---|---|---|
| The class that holds least | 63, 250 | 144, 427 | 512, 1,806 | 787, 1,890 | 20 of 2,100 |
| The class that has lately used least | 41, 192 | 44, 162 | 577, 1,904 | 833, 2,092 | 13, all of them widest |

We did not build strict priority by size, or deadlines. The first lets a flood of small charts starve a bystander's large one, and with the second a flood's old requests pass new small ones.

Usage alone was wrong for the tick. Parsing has rested for a second when it comes, so it went before every chart for 100 ms. It now counts as a class of middling size, and what a class holds at the moment counts too.
With that, the right classes and the gateway's change, the real p99 of an hour's chart was 81 ms, where three runs had given 110 to 240. That of a day stayed at 170, against 180 to 260.

Charts of a day are so many that they use most, and on saturated nodes they then went last. The handicap now jumps from 12% to 26% where long charts begin. In five simulated bursts at 1.3 times the capacity, the p99 of a week fell from 971 ms to 707, and that of a day from 359 to 346 and its median from 71 to 52.
Twice the old handicap for every size did better still, with 218 ms for a day and 422 in place of 690 for an hour. But by arithmetic the largest class would then get an eighth beside a flood of small ones, not a third.

## What gained nothing

| Tried | Result |
|---|---|
| Spare a waiter once half of those before it have ended, and not only if the queue has shrunk | 2 failures fewer in the simulated burst at 0.9. But a flood from disk had a p99 of 3.9 s in place of 1.4, and 300 gateways refused after 5 s. One gateway cannot tell a burst from a flood |
| A long chart's light rounds go as a smaller class (`experiments/lost/light-rounds-pass.patch`) | At 0.8 of the capacity the widest's median fell from 431 ms to 390. But at the capacity an hour's rose from 18 to 82, as the oldest query of a class goes first |
| One spare thread, or none, in place of two | A day's p90 was 42, 42 and 62 ms with two, one and none |
| A heap that grows fourfold between collections | A day's p99 was 110 ms in place of 180 to 260, for 3.8 GB in place of 2.4. That memory is the cache's, so it was left out |

## Where it stands

`wholejob --nodes 2 --cores 2 --share 0.25 --period 8s --history 8d --periods healthy,healthy,healthy,grid,posts-alone,all-paused`, in three alternating runs on six cores of a busy host.
That is twice the full load for each core, with two copies, a short history and no single paused node. The new build has the faster writes and reads too.

| | 0.5.0 | `8df6e9f6` | Target |
|---|---|---|---|
| p99 of 200 series of 8 days, ms | 920, 700, 800 | 620, 400, 690 | 1,000 for 90 days |
| p99 of an hour or a day | 530, 500, 440 | 120, 150, 150 | 200 |
| p99 on the grid | 170, 230, 140 | 71, 180, 180 | 200 |
| Failed dashboards, outside the pause | None | None | None |
| p99 of posts | 740, 430, 620 | **310, 440, 450** | 250 |
| Backlog after all pause for 10 s | Not cleared | 7.5, 10.4, 10 s | 20 s |
| Bytes between failure domains for a point, with posts alone | 8.3 to 8.5 | 7.9 | |

All 2,105 checked series were exact.

One run of the size `small` at `f11280a7`, with every period, missed more. Its p99 were 360 ms for the widest, **240** for a day, **210** on the grid with a node paused, **430** for posts with a node paused, and **260** for posts of every second.
No dashboard failed outside the pause of all nodes, and the backlog was gone in 5.9 s. Its three copies sent 34 bytes for each point in all. "Posts alone" showed 64, where an earlier run had 18, probably from a seal, so that period now comes first.

## Not solved

- Posts miss their target in the seconds of the tick. The generator had one core, and may be part of that.
- A tick allocates, so it often starts a collection, which then lasts 0.1 to 0.5 s. The slowest short charts are those that meet both. Each series is still two or three objects to mark.
- On saturated machines each of a long chart's seven rounds waits for the busiest node, even one with a millisecond of work. [Debts](debt.md) and [pinned copies](bugs/dropped_copy_fetches_file.md) ended its other long waits.
