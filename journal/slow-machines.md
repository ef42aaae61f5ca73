# Send work to the copy that will finish first
Status: current. [load.md](../docs/internals/load.md#scattering) has the rules. It goes on from [slow-links-and-nodes](slow-links-and-nodes.md) and [fewest-nodes](fewest-nodes.md).

## The problem

On separate machines the slowest boards spent 436 ms queued at one or two starved nodes, while a quarter of the cores idled. Only 7 of 28 asked another copy. The code showed four reasons.

- A gateway took every node to have its own cores, at full speed.
- Later rounds went back to the node of the first, however busy that had become. Pieces were also joined onto their one common node, whatever its queue.
- A call was late by one pace for all sizes. Short calls set it, and they are mostly messages. So a call with 50 ms of work could have about a second, and 200 ms more if it read from disk.
- Hedges were counted in calls, and only four could be saved up.

## In the simulation

`uneven` in the gateway's tests has six nodes of four cores, files on two sides, small caches, and JSON that takes turns. A burst asks for 45% of the cores, or all of them.
Cells are the p50 and p99 in ms of the widest boards, over four seeds, which is about 190 boards. So a p99 is good to about 15%.

| | Healthy | One at half of its cores | Two, of one side | Starved in turn | The same: a day's board | All are full: a day's board |
|---|---|---|---|---|---|---|
| As in 0.7.0 | 25, 52 | 41, 81 | 49, 111 | 45, 232 | 8, 132 | 46, 125 |
| All but speed | 25, 49 | 40, 74 | 53, 153 | 39, 188 | 8, 65 | 58, 201 |
| All but hedges | 25, 49 | 30, 66 | 37, 86 | 41, 226 | 8, 151 | 50, 134 |
| All | 25, 49 | 31, 70 | 39, 87 | 39, 188 | 8, 65 | **58, 201** |
| **All, and a call gets four times the cluster's backlog more** | | | 38, 80 | 39, 194 | 8, 62 | 50, 130 |

The last four rows also had the two changes that [lost](#what-lost). Without those, and on a later build whose widest board took a fifth more CPU, the cells are 26, 51; 31, 74; 43, 102; 46, 178; 9, 81; and 53, 133.

**Speed** mends a node that stays slow. It is the share of a node's turns in which their threads had no core, which the log of waits already timed.
Turns count by the cube of how full the cores are, since a node with half of its cores does one step at full speed. Counting all alike gave a p99 of 72 in place of 61.
A slow node also counts as 20 ms busier. With none the median was 44, with 10 ms 35, with 20 ms 32, and with 40 ms 33.

**Hedges** mend a node that slows suddenly. At first they added 3% of work on full nodes, and that near the knee is half again of the wait. With the backlog's allowance they add 0.2%.

Leaving a warm copy changed nothing here, as most of these boards have one heavy round. It and the rule for joins are shown only by their own tests.

## On one host

`wholejob --size host --period 8s` ran on a quiet machine, in turn with 0.7.0, on a history that 0.7.0 had loaded. The new build is `3a5b1ea0`, with **all** of that day's changes, so no gain here is this one's alone.
No dashboard failed, and 3,644 checked series were exact. A class has about 20 boards in a period, so its p99 is its slowest.

| Three runs each, ms | Worst class's p99: 0.7.0 | Now | Mean of the slowest 1%: 0.7.0 | Now |
|---|---|---|---|---|
| Healthy | 210, 280, 280 | 250, 120, 230 | 111, 127, 196 | 173, 90, 130 |
| One node at half | 290, 160, 460 | 200, 300, 250 | 195, 125, 351 | 166, 161, 213 |
| Two | 200, 260, 280 | **350, 300, 320** | 169, 198, 216 | 173, 225, 187 |
| Twice the dashboards | 350, 370, 1,200 | **390, 760, 730** | 291, 299, 963 | 265, 575, 588 |
| A node paused | 200, 280, 230 | 260, 190, 200 | 155, 212, 127 | 120, 146, 163 |
| It wakes | 400, 290, 410 | 300, 290, 210 | 238, 237, 219 | 161, 220, 156 |

Faults stay within 300 ms. With one slow node the p99 is 0.8, 2.5 and 1.1 times the healthy one, where 1.25 is the target. The slow node had the longest call of 80 to 90% of the slowest boards, and now no node has over 40%.
**With two slow nodes, or twice the dashboards, these runs show no gain**, and the p99 with two was worse in all three. We had no further run in which to find out why.
Runs on a shared machine said nothing, as its host withheld up to 60% of the cores.

## What lost

| Trial | Result |
|---|---|
| The node of a late call counts as busy, whatever it reports | No gain. At twice the weight, and without the test for an idle copy, a day's p90 on busy nodes rose from 53 to 190 |
| The plan of a long chart passes the long queue (`experiments/lost/plans-pass.patch`) | On full nodes the widest boards' p99 fell from 358 to 268, over ten seeds. But `TestBurstQueuesAndSucceeds` had 97 of 700 refused, probably because short waits hide the queue in a node's report |
| Late after 10 ms, with twice the budget, and a busier copy will do | No gain where nodes starve, and a third slower for short boards on busy ones |
| A gateway counts its own queue in full | A tenth better with two slow nodes, which is within the noise |

## A flood's first wave

With fewer rounds, `TestAFloodOfLongChartsDoesNotHoldUpAnotherClientsLongOnes` failed. Its one seed had passed by luck.
A flood's first requests came at a guess of 3 ms, and took 500. The bystander then asked at the true cost, and so seemed the greedy one. The flood also lay in three classes, and got the share of each.

| The bystander's slowest chart, on six seeds | ms |
|---|---|
| Before | 1,622 to 1,764 |
| Running requests are counted anew once their kind's cost is known | 686 to 1,208 |
| In a jam, an address that holds half of the long turns goes last | 1,166 to 1,291 |
| **Both** | 266 to 309 |

## What stands in the way

- **A slow gateway encodes its own answers.** Where nodes starve in turn, the four slowest boards spent 77 to 110 of about 175 ms on that. Only the client could choose another gateway.
- **A side is three nodes.** With the loss of one slow node spread evenly over its side, the p99 was 73, and with that of two, 126. So in the simulation no choice among those three gains much more, and 1.25 times takes more copies.
- **At twice the dashboards the cores are short.** The nodes use 17 to 20 of 24, and the slowest boards queue for 137 to 314 ms.
- **A slower processor shows no stolen time.** A node of half the speed gives 46, 86, and only its backlog tells.
- A hedge repeats a whole call. Handing back only the tasks that have not begun was not built.
