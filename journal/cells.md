# Cells: placing devices by a label
Status: current. [placement.md](../docs/internals/placement.md) has the rules, and [stripes](stripes.md) have since taken history beyond its cell. This replaces the section on cells in [formats-of-version-5](formats-of-version-5.md).

## The problem

Throughput was 17 to 56% of linear from 6 machines on. A call has no large part to remove, and a board of 200 turbines makes ten times the calls on 96 nodes as on 6, since a hash scatters them. So a farm's devices must lie together, in a cluster that already has data too.

## Who is at home

These were weighed by argument, and only the last was built.

| Option | Outcome |
|---|---|
| Split groups by the label, with the fork that exists | No transfer at all. But each old group has every farm, so 192 groups and 16 cells make 3,072, and groups could never even out |
| List each value in the topology, and hash the others over all groups until they are gathered | The paper design. Every farm's data moves at least once, and the topology grows with the values, of which a wrong label has millions |
| A value's hash picks a cell, and the device's hash one of its groups | A new farm has a whole cell at once. But a change in the number of cells or groups moves most devices, and 20 small farms call 12 times the groups |
| **Ranges of one key: the value's hash, then the device's** | A new farm is at home at once with no edit. Large farms are cut and small ones share by the same rule, and the map grows only with moves. Growth moves whole groups, by the code that exists |

Its price is that a new farm comes to one group. If all devices of a new cluster of 96 nodes had one value and were loaded before any balancing, halving takes 7 rounds and moves each device 3.5 times. With 100 farms it moves 0.9 of them, and with 4,000 farms 0.01. Turning the label on later draws the map from the weights, and moves each device once. Those counts are from when a group could have twice the mean; `TestFarmsTakeFewCellsAndFillTheDisksEvenly` prints today's for 30 cases.

## Moving devices

**The moment of the move.** The paper design had an entry in each of the two logs, which a cut takes only together. That ties the groups: until both are logged and covered, no later write of either can be confirmed, and a reign can lose one of the two. It would have needed an undo, and a cut that skips what was undone.
Instead both groups have the device for a while, unchanging and alike, and the snapshot says which one shows it. That is one number beside the cut, read as the state of a restore already was. The control group's state machine did not change at all, and success and failure end in the same entry.

**The points.** Slices name series by IDs that belong to one group, so handing files over would need a table of IDs for each, on every read path. The taker instead writes the points through its ordinary path, whose duplicate check makes every pass repeatable. The giver's tombstones say what to erase, and what a refresh uses says what is new. It costs a decode and an encode of each point, but the giver had to rewrite its slices anyway.

**Deletes.** Progress is one key for each group, which cannot describe devices from another. We first meant to hold transfers back while any delete is half done, but one whose sender has died would hold them for good. Lists of visited devices miss a device that was deleted, forgotten and written again. So the taker keeps statements of the form "what was at home in that group under that map, before that key", which stay true whatever moves later.

## A board's cost

`experiments/cells -trials boards` loads 7,077 turbines in 200 uneven farms, with a point a minute for 35 days, into nodes of one core. Boards have 200 lines, never repeat, and go three at a time through six gateways. CPU is that of all nodes, less their idle use.
Each cluster had 14 cores of a quiet host, in three runs in turn at `c27eefcc`. The digests of all lines were equal between the three clusters, and one line each of 18 boards in a run matched the reference.

| CPU ms in each run (calls) | `lttb`, 1 farm | 20 farms | Unrelated | Grid, 1 farm | 20 farms | Unrelated |
|---|---|---|---|---|---|---|
| 6 nodes | 83, 80, 77 (9) | 92, 84, 83 (12) | 96, 96, 96 (13) | 6.2, 5.8, 5.8 (1) | 8.1, 7.1, 7.2 (2) | 7.5, 7.4, 7.0 (2) |
| 96 of release 0.5.0 | 148, 132, 129 (152) | 151, 141, 138 (153) | 148, 141, 143 (156) | 26, 25, 25 (32) | 26, 23, 23 (32) | 45, 31, 28 (32) |
| **96, by farm** | 229, 82, 82 (12) | 130, 110, 97 (64) | 122, 128, 118 (117) | 6.2, 7.3, 7.1 (1.4) | 13.7, 12.1, 11.0 (15) | 18, 18, 17 (31) |
| Medians over 6 nodes, or for unrelated lines over 0.5.0 | 1.03 | 1.32 | 0.85 | **1.22** | **1.68** | 0.57 |
| Aim | 1.15 | 1.4 | 1 | 1.15 | 1.4 | 1 |

We did not find the cause of the 229 ms, which came first after the load. That cluster was still moving files in all three runs.
An earlier measure gave 4.7 and 2.0 for the grid's last two columns. It had 24 boards, one at a time on a crowded host, and the idle use of 96 nodes varied by more than they cost. This one has 400.

**The grid over 20 farms misses.** Twenty farms lie in about 15 of the 32 trios, and each further call costs 0.35 ms where the aim leaves 0.22. A profile has no large part: a fifth is system calls, a ninth allocation, and a tenth the parsing of 200 names in JSON, which costs six nodes the same.

**Without a label the hash stays.** In two turns of the earlier measure, cells alone took 120 to 172 ms and 107 calls by `lttb`, against 125 to 166 and 140. A lost node's busiest sender sent 78% of its bytes, against 14%.

## On separate machines

**The question.** One host shows a board's CPU and calls. It cannot show whether throughput grows with the machines, since they share its cores and no byte crosses a network. Do 48 machines answer 85% of what eight clusters of six answer on the same machines? And does a farm that gets half of all dashboards stay under a second with one of its nodes paused, when its cell cannot borrow idle cores?

48 virtual machines of 2 cores ran the nodes, and 16 of 3 the generators. Each six had 32 farms with 4 fields a turbine, or 600 MiB a copy, of which a gateway can keep 160. There were no live writes. Each figure is one period of 15 s, after a minute's warm-up by `lttb` and 15 s more for the grid. No request failed in a measured period, and one line each of 64 answers in each matched the reference.
The network is a tunnel that takes about a third of the busy cores, and the clusters of six differed by up to 1.7 times on the grid. That had idle cores left at both sizes, so its rates are those of six dashboards in flight for each node, and may not be the most.

| Dashboards/s (CPU ms, calls) | `lttb`, one farm each | Mixed | Grid, one farm each | Mixed |
|---|---|---|---|---|
| Eight clusters of 6 | 1,050 (53, 15) | 953 (57, 14) | 7,083 (5.0, 1.1) | 6,720 (5.3, 1.3) |
| **48, by farm** | 1,107 (49, 7) | 948 (55, 17) | 6,097 (5.0, 1.0) | 5,151 (6.0, 3.2) |
| Of linear; the aim is 85% | 105% | 99% | 86% | **77%** |
| 48, by hash | 544 (79, 96) | 552 (80, 83) | 3,720 (8.6, 14) | 3,497 (9.1, 15) |

The p99s on 48 by farm were 926 ms for `lttb`, and under 150 on the grid. One machine was lost before the small clusters' grid, so those two figures are 8/7 of seven clusters' sum. The hash ran beside the first run, which gave these:

| The first run | `lttb`, one farm each | Mixed | Grid, one farm each | Mixed |
|---|---|---|---|---|
| Eight clusters of 6 | 1,192 | 931 | 6,536 | 4,163 |
| 48, by farm | 901, or 76% | 907 | 4,851, or 74% | 5,488 |

Two changes lie between the runs, and were not measured apart. The cluster of 48 was also loaded anew, while the small ones kept the moves of the first run. Against the first run's 1,192, the second has 93%.

- **Reads count by their cost.** A line counted as 1 ms of a core, and takes 0.3 by `lttb` and 0.035 on the grid. So half a minute of the grid moved devices in all nine clusters. Those then lacked their levels, and the small clusters' mixed boards took twice the CPU.
- **Replicas mix over the cell.** A group's replicas were its trio, so three nodes bore a large farm and its five neighbours. They now lie on one half of the group's own division of the cell.

| The price, on 48 machines | By hash | By farm |
|---|---|---|
| p99 in ms at 192 dashboards a second, half of one farm: `lttb`; grid | 185; 77 | 152; 98 |
| The same, with a node of that farm paused for 7 of the 15 s | 185; 81 | 138; 152 |
| The busiest node's cores before the pause, by `lttb` | 26% | 33% |
| A large farm's first board: ms; reads on the busiest node | 96 to 134; 53 to 74 | 101 to 147; 460 to 597 |
| Fullest disk over the mean | 1.07 | 1.13 |

Those are from the first run, but for the disks. There the fullest had 1.22, with replaced files still on it. In the second, the node that was to be paused and lost missed its cue, and a third try waited in vain for the lost machine.
So a repair ran there only by hash: 273 MiB in 1.7 s, of which the busiest sender sent 29%. On one host with 24 nodes in cells, a lost node's 25 MiB took 0.9 s. The busiest sender sent 54%, and the busiest of ten takers took 26%.

### Again, for 0.7.0

**The question.** A dashboard now takes less CPU, so messages weigh more, and the choice of a series' replica has changed. Do 48 machines still answer 85% of what eight clusters of six do? The runs above were single ones.

`e02c1bdd` ran with the same sizes and `-trials capacity -period 15s`. The small clusters and the large one took turns on the same machines, twice; there was no time for a third pair.
No request failed, and one line each of 64 answers in each period matched the reference. The hosts withheld 8 to 10% of the nodes' cores, and 38 to 48% of the worst machine's.

| Dashboards/s (CPU ms, calls) | `lttb`, one farm each | Mixed | Grid, one farm each | Mixed |
|---|---|---|---|---|
| Eight clusters of 6 | 1,235 (47, 7) | 1,102 (52, 7) | 5,879 (5.1, 1.0) | 5,429 (5.7, 1.2) |
| 48, by farm | 1,145 (48, 6) | 976 (55, 15) | 4,669 (6.1, 1.0) | 4,446 (7.1, 3.2) |
| Eight clusters of 6 | 1,206 (47, 7) | 1,206 (48, 7) | 6,181 (5.3, 1.0) | 6,104 (5.6, 1.2) |
| 48, by farm | 1,108 (50, 5) | 888 (59, 15) | 4,720 (5.9, 1.0) | 3,933 (7.4, 3.1) |
| Of linear; the aim is 85% | 93%; 92% | 89%; **74%** | **79%; 76%** | **82%; 64%** |

**Only `lttb` of one farm meets the aim in both pairs.** The shares are lower than the 77 to 105% above, and like the 74 to 132% of the first run they come from few periods. No earlier release ran on these machines, so we cannot say whether the product or the hosts have changed.
On the grid the nodes used only a third of their cores, so its rates are set by waits. A starved machine slows one small cluster, but holds up every generator of the large one. We suppose that this is much of the gap, and did not test it.
The fullest of the 48 disks held 1.12 times the mean. The popular farm, the repair and placing by hash were not run again.

A first try hung: the 48 nodes were started again at once, while their generators still waited for them to stop.

## Turning it on

At first each round had four givers and nearly all groups as takers. On 96 nodes that shared three cores, with 153 million points, it was stopped unfinished twice. At least 18 requests failed, and the slices grew from 1.3 GB to 3.9 and 7.1. We suspected the takers' copies of their states, but on 24 nodes those were only 16% of the growth:

| MB | Before | 51 s | Peak, 69 s | 134 s |
|---|---|---|---|---|
| Slices | 1,046 | 2,670 | 3,708 | 1,098 |
| Copies of states | 2 | 493 | 509 | 75 |

The rest was replaced slices, which wait for the floor. By our reading each slice was moved to its cell, merged in full with each round's new layer, and purged. These are one run each, on the same three cores.

| Change, each with those above | Nodes | Until all had moved | Failed requests | Disks at the peak |
|---|---|---|---|---|
| None | 24 | 48 s | 0 | 3.5 times |
| Rounds of up to an eighth of the bytes, which wait for the surplus to go. One write for many givers. No moves or full merges meanwhile | 24 | 160 s | 0 of 1,257 | 2.4 |
| The last merges wait for the givers' files, and count while they run | 96 | Stopped after 7 minutes, with 138 of 192 groups | At least 8 | |
| Takers begin in waves, and a round outlasts its control leader | 96 | **272 s**, in 13 rounds of which none failed | **0 of 1,410**; the slowest took 3.0 s | **2.1** |

The third run shared its cores with a compiler, and the fourth with little else, so not all of that gain is the code's. The fourth was at rest 201 s later, with the fullest disk at 1.09 of the mean.
Rounds aim at 1.5 times. We put the rest down to copies of states, to files that holders have yet to delete, and to groups of three windows, in which one merge is over a quarter.

At first a round waited for any surplus. The history check's deletes keep one up, and a change then took a minute and a half for each group. Now it waits only after rounds have lately moved a quarter of the groups. Neither that check nor the runs above were repeated since.

## Coming to rest

After a backfill of 12 farms into three cells, the balancer once moved 40% of the series to mend 11.3, 10.5 and 8.3 GiB a node, and then 58%. It weighed slices that had yet to be merged, and held each group to twice the mean, though a group's slices lie on all disks of its cell.
Bytes now count only once they are steady, a group may have four times the mean, and a cell 1.12 in place of 1.08. The 48 machines came to rest 152 and 209 s after their load.

That left the kind of fault. A move had only to lower the squared loads by its estimated weight, so a farm that is a quarter of a cell could move to turn 1.13 and 0.87 into 0.89 and 1.11. Weights are off by more than that gain, so the farm moved on.
The memory of former maps does not stop this, as each taker is another group and a moment of balance clears it.

A transfer must now leave its taker lighter than its giver was even if it proves 1.5 times as heavy. It must also leave a fifth of the limits of more urgent measures free, as reads waver.
`TestBalancingComesToRestThoughWeightsAreRough` has 40 fleets of each of five shapes, whose farms differ by 15% in their bytes for a point, and change by 8% at each move.

| | Before | After |
|---|---|---|
| Fleets that kept moving: 12 farms on 3 cells; all shapes | 4 of 40; 5 of 200 | 0; 0 |
| Moves of a device, with 12 farms on 3 cells | 0.88 | 0.63 |

The two margins were not measured apart. The price is that cells may stay up to one and a half small farms apart, which exceptions then even out. The memory of maps stays, for errors beyond the margin.
On 18 processes (`cells -nodes 18 -farms 12 -alike -days 28 -place-by farm -trials disks,popular`), devices moved in two rounds and not in the eight minutes after, and the fullest disk had 1.00 of the mean. But the former rule did the same there, so that run shows only that nothing was lost.

## Wrong guesses

- **That any change of the placement should raise the generation.** Drawing a new map did, though it moves nothing. A group that had yet to settle the last round then took that round for failed, and showed a device twice or not at all. The simulation found it in 7 of its first 840 runs.
- **That balancing ends, since each move lowers the squared loads.** A device's bytes are estimated from its group's, so they change when it moves, and one went to and fro every 1.5 s. The leader now refuses a map that it has passed through since the last balance.
- **That an override only loses recent writes.** After a transfer all of a device's history is recent to its taker. So the taker stores a copy of its state first. An override can also lose the topology that ended a round, after groups have acted on it, and an edit that ends the round as failed could land after the override.
- **That a test which fails with sealed points has found a fault of transfers.** `TestAnOverrideKeepsATransferThatNoTopologyHas` takes five of six disks, which can be all that have a slice. In 120 runs, the 28 that were stuck were all in cases with exactly as many runs that had lost a slice so, and no answer was wrong. It now seals on purpose too, and wants every point once the file is brought back.
- **That a restore has its map once no group waits.** With a change that can be called off, it then copied whole files to groups that were not their homes. The random test found that in 1 of 60 runs.
- **Fixed halves of a cell.** Only two nodes then have a lost node's slices, and one sent 78 to 84% of them. Groups now exchange some nodes between the halves.
- **That a giver's slices shrink soon.** A quarter of what is left, each minute, took seven minutes for a few MB. Givers now get the allowance of a split.

## How it is checked

`TestTransfersUnderFaults` runs eight of the simulation's random tests while maps are drawn at random, in half the runs with splits. Seeds 1 to 250 of each gave four failures, all with offloading. One was the balancing above. In two, a node that had been alone was put back on its disk from then, with no seeds, which is a stated assumption. In one the test's first command met a node that was still starting.
Scripts crash a node, cut the power and override at six steps of a round. The mutants `transfer-*` each remove one safeguard.

The history check ran `place-by,kill,place-by,backup,grow,place-by` twice, on three cores. Neither run had a wrong answer or a loss, but both broke the rule that no request fails: 22 and 1 got `overloaded` in the last fault, on 12 nodes. The cores were about 95% busy then in the second run.

## What is left

1. **Large farms move slowly, and a round is all or nothing.** One leader encodes all points of a transfer, at half a core, into files of half a million points. The loss of the node that runs it, or a change of retention, wastes the round, and a full index waits behind a long one with 503.
2. **Moved devices lack their levels and tiers for a while,** so a move for reads first makes a busy farm dearer. A taker could finish its slices before the halt.
3. **Turning it on needs indexes under about 45% full**, since the last groups to give have taken nearly everything by then. Going by ranges of keys would need no slack, but halts all groups in each round.
4. **Offloaded points are read back, written to disks and uploaded again.** If the disks cannot take one group's twice, nothing moves. A slice that is lost for good also holds up a change until it is called off or the points are deleted.
5. **Growth takes groups from a trio by their numbers**, and so cuts farms that are then gathered: up to 15% of the devices move when a cluster grows by half. Choosing by the farms would save that.
6. **A cold board reads on two nodes of six,** as its round goes to the fewest.
7. **Not measured:** boards on 1,000 processes, and a rush that lasts long enough to spread a farm over cells.

## How it works in 0.7.0

### Trios, cells and changes of members

**From groups to nodes.** Nodes form **trios** that span the failure domains. Two trios are a **cell**, and an odd trio joins the last cell. Every trio has equally many groups.
Each group divides the six nodes of its trio and the next trio of its cell into two halves, in one of four ways. Its replicas lie on one half. Its [spans](../docs/internals/copies.md#spans) of history alternate between both halves, so no node has two in a row.
One half would still have all of a series that skips every other span. So leaders look for a series of eight windows or more that one node has whole, and the control leader sends one of its spans to the next cell.

| Event | What happens |
|---|---|
| Nodes join | Each three form a trio, which takes whole groups from the others. Until then they only hold single copies that even out the disks, and stand in for dead nodes |
| A node is drained | A spare node takes its place. Without one, its trio ends and the other trios take its groups |
| A group splits | The child is born empty, and gets devices as any light group does |
| There are under four trios, or more trios than groups | There are no cells, and slices lie [as they do without a label](../docs/internals/copies.md#choosing-holders) |

### Balance

Farms differ in size and popularity, so the control leader weighs all devices every few seconds, or less often in a large fleet. It moves some from each overloaded cell or group to a light one. A group gives devices only within its cell.

| Measure | A cell is overloaded above | A group is overloaded above |
|---|---|---|
| Memory for series | 1.5 times the mean, and 30% of its indexes | 1.5 times the mean, and 40% of its index |
| Series read in about the last ten minutes. A read on the grid counts an eighth | Twice the mean, and what keeps a quarter of its nodes busy | 4 times the mean, and what keeps a quarter of its replicas busy |
| Bytes | 1.12 times the mean | 4 times the mean, or as little as twice with under 16 groups or under two for each node |

Bytes count only once they have been steady for 30 s and nearly all slices have their tiers. So nothing moves for their sake during a backfill, or while the last move's slices are being merged.

A farm moves whole if it is less than half a cell by all three measures. A larger farm may take two cells for each that it would fill, and is gathered again if it has come to lie in more.
