# The whole job on separate machines

**The question.** Six nodes on one host share a disk, and their cores wait for the host's. Do the tails of posts and of the widest charts remain where each node has its own, at the full size?

Each run is `wholejob --size full`, on eight virtual machines of 4 cores, with five more for the generators. A round trip takes 2 ms. The machines' network runs on their own cores, and takes 0.6 to 0.9 of the four. With what the hosts withhold, a node gets about 2.4 cores when its machine is full. We had expected four.

## Two runs to find the bottlenecks

| p99, ms | `d6ef358d` | `1a46c9d7` |
|---|---|---|
| 200 series over 90 days: healthy; one node paused | 8,500; 6,000 | 3,000; 4,100 |
| An hour or a day | 970 | 730 |
| Any class on the grid | 240 | 300 |
| Failed dashboards: in those periods; beside posts of every second | 39; 94 | 44; 81 |
| Posts: of every 4 s; of every second | 1,100; 4,900 | 1,400; 11,000 |
| Backlog after all nodes pause | Not cleared | Not cleared |
| Time that the hosts withheld from a node | 2 to 14% | 2 to 30% |
| Checked series, all exact | 793 | 833 |

So they were worse than on one host, and not better.

- A gateway that had dropped its copy of a run in the middle of a chart fetched the whole file. That was mended between the two runs.
- The widest dashboards were refused in bursts that had drained three seconds later.
- After the pause there were over 220,000 refusals, and each made a turbine connect to another node.

## Three runs after those were mended

Do they hold on the same kind of machines? One host did not show these faults.

They ran at `e19392ff`, with eight generators, and [the published figures](figures-0.6.0.md#the-peak-as-published) has their figures. Both faults were gone. But these were other machines, whose hosts withheld only 1 to 5%, and once 11%. Posts alone took 2.2 to 2.5 cores, where they had taken 5. So we cannot say how much of the gain is the code's.

In the third run on the grid, the posts of most seconds had a p99 of 130 to 190 ms. Three seconds had 330 to 580.

## On one host, before all that

[The whole job](../../docs/internals/benchmarks.md#the-experiments) with `--size host --period 16s`: six nodes of four cores on one host, in three runs each of `1cfeeaa3` and `840ebe92`, in turn. All 3,707 checked series were exact.
The widest class has about 40 dashboards in a period, so its p99 is the slowest. The machine waited six to nine times as long for its host in the last two runs of 0.6.0 as in the first.

| | 0.5.0 | 0.6.0 | Aim |
|---|---|---|---|
| p99 of 200 series of 90 days, ms | 3,500, 2,900, 3,400 | 910, **2,500, 3,400** | 1,000 |
| The same, beside posts of every second | 16,000, 3,400, 4,800 | **1,900, 3,900, 15,000** | |
| p99 of an hour or a day | 510, 450, 520 | 83, 110, 99 | 200 |
| p99 on the grid | 150, 110, 68 | 43, 66, 41 | 200 |
| Failed dashboards, of about 7,000 | 57, 20, 26 | 0, **1, 4** | None |
| Failed while and after all nodes are paused | 291, 284, 220 | **380, 513, 445** | |
| p99 of posts of every 4 s | 620, 550, 630 | **270, 470, 370** | 250 |
| p99 of posts of every second | 8,800, 5,300, 5,200 | **320, 370, 390** | 250 |
| Backlog after that pause, s | Not cleared, 15.1, 22.7 | 7.6, 8.1, 8.0 | 20 |
| Cores in use, healthy | 12.4, 11.0, 11.6 | 7.3, 7.2, 8.5 | |
| Bytes between failure domains for a point: posts alone | 15.9, 15.5, 15.5 | 15.1, 14.8, 14.8 | |
| The same, in all | 34, 38, 37 | **40, 49, 53** | |
| GB on disk after loading | 13 | **16** | |
