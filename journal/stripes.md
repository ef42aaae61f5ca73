# Stripes: history beyond its cell
Status: current. [placement.md](../docs/internals/placement.md#stripes) has the rules.

**The figures below are of the first design, with one anchor for each stripe. It [got formulas refused](bugs/stripes_part_a_devices_fields.md), and that entry has the present design's.**

## The problem

In the [large target](where-the-time-goes.md), a burst on one farm filled its six nodes while twelve idled. [Helpers](helpers.md) that fetched pages during the burst lost to the links, so the copies must lie elsewhere before it.

The cell is not even the bound. Four weeks lie on three nodes, and 94% of the target's boards show 30 days or less. Those read one span or two, and on the day of these runs one span had 24.7 of the 30 days.

## Options

| Option | Outcome |
|---|---|
| Spans take turns on six halves, and not two | Not built by itself. It spreads decades, but leaves a month on three or six nodes. Spans of 16 and 64 windows do this |
| A slice's three copies in three cells | Not built by itself. A span still has three holders, so one farm gains nothing |
| Each week on other holders, as before version 7 | Not built. A month is five pieces again, and each merge of four weeks moves three quarters of them |
| Each farm in three groups of three cells | Not built. It would spread heads, plans and the grid too. But every board of every farm would call three cells, and all devices would be transferred |
| Slices lie by their series, on any nodes | Not built. A seal of late points has all series, and would share no holder with the runs that it overlaps |
| **Slices lie by their series, and keep one copy with the span** | Built. Merges already end their files at powers of two, so nothing new is stored of a slice, and no file is rewritten |

## What it gains

**The simulation** has 18 nodes of two cores in three zones, and no cache. A farm has 384 series in two spans, and a board shows one turbine's 32. Each burst lasts 2 s, and each cell has two seeds.

| p99 in ms; refused | 75 boards a second | 150 | 300 | Busiest node over the mean, at 300 |
|---|---|---|---|---|
| One span: in the cell | 1,723 to 1,732; 9 to 15% | 1,302 to 1,916; 24 to 44% | 1,335 to 1,617; 76% | 6.3 to 6.5 |
| **In stripes** | 225 to 323; 0 | 391 to 398; 0 | 1,049 to 1,145; 12 to 16% | 2.1 to 2.2 |
| Two spans: in the cell | 1,223 to 1,251; 6 to 7% | 1,939 to 2,096; 40 to 44% | 1,756 to 2,231; 76 to 79% | 3.3 |
| **In stripes** | 242 to 282; 0 | 409 to 1,038; 0 to 1% | 1,179 to 1,219; 36 to 48% | 1.2 |

The limits of the last column are 2 for nine nodes, and 1 for 18. A board took the same CPU time in both layouts. Calmer boards had opened the slices first.

**At full size,** the large target ran once with stripes and once with [excerpts](excerpts.md). The generators were the same, and the nodes' machines were not. No dashboard of 32,502 failed with stripes, and 1,707 checked series were exact.

| Healthy; healthy; a node paused | Excerpts | **Stripes** |
|---|---|---|
| p99 of the worst class, ms | 2,100; 4,000; 5,100 | 1,600; 2,500; 2,300 |
| p99 of an hour's boards, ms | 230; 270; 270 | 1,100; 1,400; 770 |
| The slowest 1%'s queue for cores, ms | 819; 1,811; 2,793 | 8; 13; 23 |
| Their encoding and sending, ms | 60; 83; 74 | 1,180; 1,854; 712 |
| Busiest node in the burst, over the mean | 1.91; 2.00; 2.02 | 1.55; 1.52; 1.64 |

So the cell no longer queues, but **the target of 1,000 ms is still missed**. The slowest boards of every class now wait to be sent, and we put that down to the generators' links, which a quicker cluster fills. One generator's p99 was 2,500 ms, and the other six had 440 to 1,000.

## What it costs

| | |
|---|---|
| Disk | Nothing. Files are cut at 64 series if the part is at least an eighth of a full one |
| Calls | `cells -nodes 36 -farms 40 -trials boards`, twice in turn: 35 days of one farm by `lttb` took 12.3 and 12.4 calls, against 6.9 and 8.7. Twenty farms took 31 either way, unrelated lines 39 to 42, and the grid 1.7 to 12. All digests were equal. A cold node's series each have an owner, so a wide board then calls nine nodes for a span, and not three |
| CPU | Not measured, as that host was too crowded. At the 0.35 ms of [a call](cells.md), four or five more are 2% of that board |
| Bytes for merges | By the code, none in spans of 1 and 4: a merge is divided by stripe, and the holder that has the inputs does each part. A merge into 16 or 64 windows fetches up to five sixths of its inputs, where it fetched half |
| The rise to version 8 | Two of the three copies of each finished slice move once, at the pace of any move. 18 nodes with 1.6 GB were at rest after 17 s |
| Repair | A lost node's 24 MiB came from senders of which the busiest had 58%, against 64% of 20 MiB. Those are single runs, whose times the host decided |

More sets of holders mean that three nodes which are lost together are more often all of some slice's, though of less data. These are counts from the rule, for a year in three zones.

| Triples of nodes that have all copies of some slice; nodes that share slices with one | 12 nodes | 18 | 96 | 996 |
|---|---|---|---|---|
| No label | 22%; 7 | 19%; 11 | 1.7%; 57 | 0.008%; 73 |
| Cells | 5.5%; 4 | 2.2%; 4 | 0.07%; 4 | 0.0004%; 4 |
| **Cells with stripes** | 27%; 8 | 5.1%; 4 | 0.34%; 8 | 0.002%; 8 |

The last row counts only the nodes that share its striped slices.

## Wrong guesses

- **That finished slices could simply move after their merge.** That sends four copies for each merge where two will do. Dividing the merge needed no new message.
- **That the balancer could keep off all stripes of the spans beside.** On 15 nodes that left it no takers, and a disk at 1.5 times the mean. It now keeps off those that have files.
- **That this was enough.** An exception may be older than the stripes beside it. On 36 real nodes, one gave a node the whole of a series, until the search for such series sent a span away. A stripe now passes over the nodes that its neighbours' exceptions name.
- **That a span which is sent away could keep its stripes.** A stripe meets its half of every cell in reach, so some series could never be parted, and the span would go to and fro. Such a span has no stripes again.
- **That one common holder is enough for runs that overlap.** It is for late points, but [not for a backfill](bugs/backfill_shares_only_an_anchor.md). The fix came after all measurements here.
- **That a small rig shows the gain.** With one farm for each cell and four days of history, the exceptions that even out the disks had already put spans in other cells.

## What is left

- **The present is not spread.** A live series' last 42 hours or less lie on the span's three holders, and plans, heads and levels on the three replicas. A loaded history has the present week in one layer, which is striped, so it flatters short boards.
  Striping the layers of 42 hours would move under a third of a day's chart, and put more late points on one node.
- **Sparse series gain only in spans of 16 and 64 windows,** and a farm of under 64 series has one stripe in a span.
- **A restore stores slices with their spans,** and they then move.
