# Evening out the disks by weight
Status: current.

## The problem

The hashes give each node the same *number* of a window's files, give or take one. The fullest disk still held up to 2.1 times the mean, where
1.25 was wanted. We had put that down to too few groups. That is one cause of two:

- **Few shares a node.** A share is one group's files for one window. With 256 groups, a node of 1,000 holds ten, and nothing evens them out across windows.
- **Shares differ in size.** Forty turbines in 32 groups leave some groups empty and give others four. More groups do not help: a turbine cannot be split.

## What we compared

`go run ./experiments/placement` places 90 days of a fleet with the real code. Devices go to groups by their real labels, and each weighs what an hour of it
encodes to. These are counts, not a cluster. Each cell is the fullest disk over the mean, for `scada` / `mixed`.

| Nodes | Devices | Hashes | With 1,024 groups | Rotation | **Exceptions** | Bytes that those move |
|---|---|---|---|---|---|---|
| 16 | 40 | 1.17 / 1.15 | 1.06 / 1.26 | 1.07 / 1.04 | 1.08 / 1.15 | 2% / 0 |
| 48 | 40 | 1.42 / 1.40 | 1.30 / 1.51 | 1.14 / 1.13 | 1.08 / 1.08 | 6% / 4% |
| 100 | 40 | 1.73 / 2.16 | 1.74 / 1.77 | 1.34 / 1.33 | 1.08 / 1.08 | 9% / 10% |
| 100 | 4,000 | 1.16 / 1.17 | 1.09 / 1.07 | 1.05 / 1.05 | 1.08 / 1.08 | 0.4% |
| 300 | 750 | 1.52 / 1.54 | 1.30 / 1.27 | 1.18 / 1.21 | 1.08 / 1.08 | 4% / 5% |
| 1,000 | 2,500 | 1.91 / 2.09 | 1.41 / 1.50 | 1.23 / 1.17 | 1.08 / 1.08 | 11% |
| 1,000 | 40,000 | 1.86 / 1.84 | 1.29 / 1.34 | 1.10 / 1.07 | 1.08 / 1.08 | 10% |
| 1,000 | 40 | 4.46 / 5.23 | 4.55 / 4.53 | 2.60 / 2.62 | 1.30 / 1.30 | 40% |

- **More groups**, which the docs had advised, miss the target even for the full fleet, cannot be had by an existing cluster, and lengthen every cut.
- **Rotation** walks each group round the ring of nodes, three a window. It needs no sizes and does better than we had guessed. But one more node shifts the whole ring, so
  a join moves nearly all data: 1,001 times the newcomer's share, where the hashes move 1.2 to 1.6. So would the upgrade.
- **Exceptions** keep the hashes. The control leader weighs the shares and lists other holders for a few of them in the topology, and the existing mover does the rest.
  An upgrade moves only the excess. The list has under 800 entries at 1,000 nodes, and planning it takes 0.13 s.

We did not build placement by each group's leader from reports of free space. All leaders would pick the same empty node at once, and `status` could no longer say from the topology where a file belongs.

## The rule

Above 1.15 times the mean, the fullest node gives shares away until it is at 1.08. The gap lets it rest. A move is chosen for how much it lowers the
squared loads, of whole disks and within its window. A taker never holds the group's window before or after, so a long chart still reads from many disks, and
a share is never split, so a device's series stay in one file.

## On running clusters

Forty devices with 13 windows of 30 minutes, loaded by `bench` into `shardline up`, one run each. One round of 3 to 37 exceptions sufficed, within 25 s of the load's end.

| Nodes | Fleet | After the load | After balancing |
|---|---|---|---|
| 16 | `scada` | 1.16 | 1.07 |
| 16 | `mixed` | 1.24 | 1.08 |
| 48 | `scada` | 1.36 | 1.08 |
| 48 | `mixed` | 1.57 | 1.07 |

The `mixed` figures are of the files on disk after 3 minutes, and the `scada` figures from `status` after 70 s. Until files that were moved or rewritten are deleted, the disks are less even: 1.65 at 25 s in the last row.

## Over time

For a year, we added and expired a day at a time, and weighed once a day. With 2.5 or more devices a node, the worst day was at 1.13 to 1.20. Moves came to at most 5% of the bytes
written up to 100 nodes, 11% at 300 and 30% at 1,000. For the full fleet that is under 5 MB/s in the whole cluster.

## What it does not do

- **Few devices on very many nodes.** Forty on 1,000 have 1.6 device-weeks a node, so two is the best possible, and 1.30. As windows fill and expire it then reaches 1.43, and moves over twice what is written.
  At 300 nodes it is 1.13, and up to 1.28 over the year. A shorter `--slice` makes finer shares.
- **One window stays uneven**: 1.5 to 1.9 times the mean on 16 nodes with 40 devices, and 3 on 1,000. We had expected the window's term in the choice to help, and it barely does, since so few shares move. Reads choose among
  three copies, which we did not model.
- It aims at equal bytes, and does not know the disks' sizes.

## In cells, with spans

A trial of 1,000 processes with 400 farms left the fullest disk at 7.85 times the mean, but was not at rest. So we ran the real rules to their end, with farms that differ tenfold, and then added and expired a week at a time. These are counts, not a cluster.

| Nodes; farms; weeks | As loaded | Rounds of transfers | After those | After exceptions | Worst of eight more weeks: before; after balancing |
|---|---|---|---|---|---|
| 18; 12; 5 | 1.56 | 2 | 1.12 | 1.12 | 1.12; 1.12 |
| 48; 20; 13 | 2.94 | 3 | 1.19 | 1.08 | 1.19; 1.14 |
| 300; 200; 13 | 2.65 | 3 | 1.27 | 1.08 | 1.21; 1.13 |
| 1,000; 2,000; 13 | 2.16 | 4 | 1.32 | 1.08 | 1.25; 1.15 |
| 1,000; 400; 13 | 4.24 | 5 | 1.30 | 1.08 | 1.23; 1.14 |
| 1,000; 20; 13 | 23.0 | 7 | 1.29 | 1.08 | 1.22; 1.14 |
| 1,000; 400; 5, like the trial | 4.75 | 4 | 1.66 | 1.11 | 1.33; 1.11 |
| The same, if groups may have four times the mean | 4.75 | 3 | 1.89 | 1.21 | 1.50; 1.34 |
| The same, with no transfers | 4.75 | 0 | | 3.11 | 3.50; 3.11 |
| 1,000; 400; 1 | 5.88 | 5 | 2.12 | 1.31 | 2.12; 1.31 |

Each case came to rest. No exception divides a span, so the disks are even only once devices have moved. With one group a node, a group of four times the mean fills a disk with one span. So there it may now have only twice the mean, and 0.9 of the devices move after a load, not 0.54.
Placing old spans by free space, outside the cell, would need no transfers. It was not built, as each such span costs a board more calls.

On real nodes, `experiments/cells -days 18 -place-by farm` gave these, in one run each. A large farm has 200 turbines.

| Nodes; farms | Fullest disk | Calls of a large farm's board: `lttb`; grid |
|---|---|---|
| 6; 32 | | 6.0; 1.0 |
| 48; 112, of which a large one is 0.4 cells | 1.15, at rest 330 s after the load | **6.4; 1.4** |
| 48; 32 over 35 days, of which it is 1.4 cells | Not at rest after 8 minutes | **16.3; 2.6** |

The aim was no more calls than on six. A farm that fills a cell must lie in several. A smaller one probably loses by having groups on both trios of its cell, and by exceptions.
The exceptions were planned anew 12 times before they came to rest, probably as slices were still shrinking after the two rounds of transfers.

## How it works in 0.7.0

### Exceptions and stand-ins

**Exceptions even out the disks.** Each node's fair share is an equal part of the bytes, but a small disk's stops where it is 60% full, or as full as the whole cluster. If a node holds over 1.15 times its share, the control leader commits **exceptions**, which give single spans other holders.
That needs seven nodes, and about one device or more for each three. With exactly three failure domains each has a third of the bytes, so a smaller domain's disks are fuller.
