# A correction is one entry, and a rename is a copy and a conditional erasure

This decision stands.

## The problem

To mend a sensor's scale, a user exported it, deleted it and imported it again. Charts had a hole meanwhile, and a failure after the delete left the file as the only copy. Moving a turbine was the same, and the delete also took whatever had been written since the export.

## Replacing

Only the last option was built.

| Option | Outcome |
|---|---|
| A flag on the bulk write, so that each part erases its own span | No hole, but a series of over 2 million points, which is 24 days at 1 Hz, shows a mix |
| Hold a whole series at the gateway | 32 bytes a point: 250 MB for 90 days at 1 Hz, and 25 GB at 100 Hz |
| Write to a hidden series, and swap the two | It survives a change of leader. But every reader, backup, split and transfer must know of hidden series |
| **Build the slices in open jobs, and add them with the tombstones** | No new state. A change of leader wastes the steps so far |

Tombstones already spared a bulk job's files from its last index on, so reads, levels, refreshes, backups and transfers needed no change. 2,000 simulated runs with faults, rows, splits, transfers and offloading found nothing, which we had not expected.

Reasoning found one gap. A replacement with no points had no job to close, so a repeat of the call could erase twice. Every group now gets a step, if only an empty one.

At first any change of leader gave a 503, where a write would only have waited. A gateway now keeps a replacement of one step, and stages it again.

An import sends nothing if any cell is refused. A plain import stores the rest, but here the old point would go with none in its place.

## Renaming

A device's labels choose its group, so a move crosses groups, and no entry is in both. We did not build an atomic one. It needs a cut that takes two positions only together, and a way out when one of the groups restarts without its entry.
So one step's points are under both names for a moment. The other order would have a hole, and could lose them.

The erasure names the copy's snapshot, and does nothing if the span has gained a point since. Comparing counts would miss a point that was replaced. The state only knows when a slice was added, so a seal also counts as a gain, and the step is done again.

The command keeps no record of its progress, as that is what is left under the old name.

The first version could lose everything. If a user starts the opposite rename without stopping the first, its copies are replays, which are no gain, and each then erases what the other relies on.
A step now first replaces with themselves any points that its targets have. `TestOppositeRenamesAtOnceLoseNothing` fails without that.

## Times

Three nodes and the command shared three cores with a simulation, with data in memory. Each ran once, so these are only sizes.

| Job | Took |
|---|---|
| Replace 144 points from CSV | 0.09 s |
| Replace one series of 7.8 million points, from Arrow and from Parquet | 1.9 and 7.0 s |
| Replace 40,000 series of 144 points | 2.3 s |
| Rename 144 points | 0.1 s |
| Rename two series of 7.8 million | 1.6 s |
| Rename 40,000 series of 144 | 16 s, in 200 steps |

## How it works in 0.7.0

### A replacement that fails before its entry

Until step 3 nothing is erased, so a failure only leaves dead slices. That happens if devices leave the group, if a slice loses all its [holders](../docs/internals/copies.md#the-files-of-open-jobs), after two minutes with no step, or after 15 s if the gateway has gone or given up.

### What counts as a gap in a replacement

One wrong time, as in a row that was cut short, could widen that span by years. So nothing is sent if stored points lie in a **gap** of a series of the file. Correct the time, or pass `--across-gaps` if those points are to go.

A gap is a series' only step, or one that is over ten times as long as its usual step, if one of these is also true.

- It lasts 300 days or more.
- It is the first or the last step of ten or more points.
- It is longer than all other steps together, and at most a tenth of the points lie beyond it.

DuckDB cuts times to whole microseconds, which can leave a series' last old point just past its span. So nothing is sent if a series has only such times, and a stored point lies later in its last microsecond. `--cut-times` replaces that point too, one series at a time.
