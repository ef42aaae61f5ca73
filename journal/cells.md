# Cells: placing devices by a label
Status: current. [cells.md](../docs/cells.md) has the rules. This replaces the section on cells in [formats-of-version-5](formats-of-version-5.md).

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

Its price is that a new farm comes to one group. If all devices of a new cluster of 96 nodes had one value and were loaded before any balancing, halving takes 7 rounds and moves each device 3.5 times. With 100 farms it moves 0.9 of them, and with 4,000 farms 0.01. Turning the label on later draws the map from the weights, and moves each device once. `TestFarmsTakeFewCellsAndFillTheDisksEvenly` prints these counts for 30 cases.

## Moving devices

**The moment of the move.** The paper design had an entry in each of the two logs, which a cut takes only together. That ties the groups: until both are logged and covered, no later write of either can be confirmed, and a reign can lose one of the two. It would have needed an undo, and a cut that skips what was undone.
Instead both groups have the device for a while, unchanging and alike, and the snapshot says which one shows it. That is one number beside the cut, read as the state of a restore already was. The control group's state machine did not change at all, and success and failure end in the same entry.

**The points.** Slices name series by IDs that belong to one group, so handing files over would need a table of IDs for each, on every read path. The taker instead writes the points through its ordinary path, whose duplicate check makes every pass repeatable. The giver's tombstones say what to erase, and what a refresh uses says what is new. It costs a decode and an encode of each point, but the giver had to rewrite its slices anyway.

**Deletes.** Progress is one key for each group, which cannot describe devices from another. We first meant to hold transfers back while any delete is half done, but one whose sender has died would hold them for good. Lists of visited devices miss a device that was deleted, forgotten and written again. So the taker keeps statements of the form "what was at home in that group under that map, before that key", which stay true whatever moves later.

## Measured

`experiments/cells` loads 7,077 turbines in 200 uneven farms, with a point a minute for 35 days, into nodes of one core. Boards have 200 lines, never repeat, and go one at a time through six gateways. CPU is that of all nodes, less their idle use. Each classic board's first line was checked against the reference, and the digests of all those boards' lines were equal between the clusters.

**These are few runs.** Each cluster had 16 cores of one host, in two turns. The cluster placed by farm was at rest only for the second, and the host was crowded in that turn of the last two rows: idle use then varies by more than a grid board costs. Trust the calls, and take the CPU as a first sign.

| CPU ms in each turn (calls) | `lttb`, 1 farm | 20 farms | Unrelated | Grid, 1 farm | 20 farms | Unrelated |
|---|---|---|---|---|---|---|
| 6 nodes | 86, 106 (13) | 87, 108 (12) | 86, 104 (12) | 13, 17 (2) | 13, 15 (2) | 12, 15 (2) |
| 96, by hash | 125, 156 (140) | 130, 148 (141) | 132, 166 (140) | 31, 51 (32) | 28, 36 (33) | 47, 32 (33) |
| 96, cells without a label | 120, 146 (107) | 123, 172 (108) | 138, 167 (107) | 26, 41 (31) | 27, 52 (31) | 42, 56 (31) |
| **96, by farm**, second turn | 99 (13) | 128 (70) | 152 (107) | 18 (2) | 70 (18) | 63 (32) |
| Over 6 nodes, or for unrelated lines over the hash | 0.93 | 1.18 | 0.92 | 1.07 | **4.7** | **2.0** |
| Aim | 1.15 | 1.4 | 1 | 1.15 | 1.4 | 1 |

| The price, on 96 nodes | By hash | Cells without a label | By farm |
|---|---|---|---|
| A farm's first board: reads of slices; on the busiest node | 363 to 800; 13 to 23 | 262 to 751; 15 to 30 | 38 to 74; 15 to 30 |
| Half of all boards on one farm: the busiest node's share of the CPU | 3.5% | 3.5% | 4.6% |
| p99 of those, with a busy node paused | 157, 146 ms | 138, 425 ms | 280 ms |
| A lost node's 30 MiB: share of the busiest sender; of the busiest taker | 14%; 22% | 78%; 8% | 84%; 6% |
| Fullest disk over the mean | 1.31 | 1.07 | 1.08 |

The senders' shares are from cells with fixed halves. Four nodes now send in place of two, which was not measured again. The hash's 1.31 is with small windows, which share their holders and take no exceptions.

**Without a label the hash stays.** Cells alone save a quarter of the calls and no CPU that we could tell from noise, while a repair comes from far fewer nodes.

**Turning it on.** On 24 nodes and three cores, 39 million points took 20 s. None of 59 charts and 74 writes failed, and the slowest took 0.4 s.
On 96 nodes and the same three cores, with 153 million points, it was stopped unfinished twice: after 33 of 48 rounds in nine minutes, and after 10 in three. About as many tries failed as succeeded, and at least 18 requests got `unavailable`, nearly all as the control group was late. No answer changed. The folders of slices grew from 1.3 GB to 3.9 and 7.1 GB.

## On separate machines

**The question.** One host shows a board's CPU and calls. It cannot show whether throughput grows with the machines, since they share its cores and no byte crosses a network. Do 48 machines answer 85% of what eight clusters of six answer on the same machines? And does a farm that gets half of all dashboards stay under a second with one of its nodes paused, when its cell cannot borrow idle cores?

## Wrong guesses

- **That any change of the placement should raise the generation.** Drawing a new map did, though it moves nothing. A group that had yet to settle the last round then took that round for failed, and showed a device twice or not at all. The simulation found it in 7 of its first 840 runs.
- **That balancing ends, since each move lowers the squared loads.** A device's bytes are estimated from its group's, so they change when it moves, and one went to and fro every 1.5 s. The leader now refuses a map that it has passed through since the last balance.
- **That an override only loses recent writes.** After a transfer all of a device's history is recent to its taker. So the taker stores a copy of its state first. An override can also lose the topology that ended a round, after groups have acted on it, and an edit that ends the round as failed could land after the override.
- **Fixed halves of a cell.** Only two nodes then have a lost node's slices, and one sent 78 to 84% of them. Groups now exchange some nodes between the halves.
- **That a giver's slices shrink soon.** A quarter of what is left, each minute, took seven minutes for a few MB. Givers now get the allowance of a split.

## How it is checked

`TestTransfersUnderFaults` runs eight of the simulation's random tests while maps are drawn at random, in half the runs with splits. Seeds 1 to 250 of each gave four failures, all with offloading. One was the balancing above. In two, a node that had been alone was put back on its disk from then, with no seeds, which is a stated assumption. In one the test's first command met a node that was still starting.
Scripts crash a node, cut the power and override at six steps of a round. The mutants `transfer-*` each remove one safeguard.

The history check ran `place-by,kill,place-by,backup,grow,place-by` twice, on three cores. Neither run had a wrong answer or a loss, but both broke the rule that no request fails: 22 and 1 got `overloaded` in the last fault, on 12 nodes. The cores were about 95% busy then in the second run.

## What is left

**First: turning it on is too heavy with many groups.** Each of the G/4 rounds has nearly all G groups as takers, and each of those stores a copy of its state, heads included, past the usual rate of copies. We suspect those of the growth on disk above, and did not check. The rounds' fixed costs are also outside the budget.
More givers in a round, by their bytes, would divide both. A seal before the copy would shrink it. Then run the history check and `experiments/cells` again, on enough cores and three times each.

1. **Large farms move slowly, and a round is all or nothing.** One leader encodes all points of a transfer, at half a core. A new control leader, or a change of retention, wastes the round, and a full index waits behind a long one with 503. The plan is in the topology but for its list of transfers, so a successor could go on with it.
2. **Turning it on needs indexes under about 45% full**, since the last groups to give have taken nearly everything by then. Going by ranges of keys would need no slack, but halts all groups in each round. It also moves the slices to their cells before it rewrites them.
3. **Offloaded points are read back, written to disks and uploaded again.** Nothing checks beforehand that the disks can take a round's worth; a round that finds them short fails.
4. **Growth takes groups from a trio by their numbers**, and so cuts farms that are then gathered: up to 15% of the devices move when a cluster grows by half. Choosing by the farms would save that.
5. **The thresholds for reads** rest on 1,000 series a second for each core. Only the planner's test has reached them.
6. **Not measured:** 1,000 processes, separate machines, and disks of their own.
