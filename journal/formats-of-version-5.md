# The log, manifest and placement formats of cluster version 5

This is the design from before any of it was built. The first table was built as designed. [Cells](cells.md), [offloading](offloading.md), [rows](rows-of-devices.md) and the [registry](registry.md), which replaces the ledger, came out differently, and their entries say how.
So did [corrections](corrections.md). [Differences](large-clusters.md) came last, but an edit of the topology is still logged whole.

## The problem

Release 0.6.0 brings recovery without an operator, manifests, text, corrections, cells, history in an object store, named tokens and a cheaper write path. Each changes what is logged.
They must make one cluster version, and none should undo another's format. So we listed what each needs before building the first.

Four rules came out of that.

1. **A fact has one home.** What a snapshot must see is in a home group's log. What says where things are is in the topology. What grows with users is in neither: see the ledger below.
2. **A file says what it holds, and never where it is or what is deleted.** So a move, a delete or an upload rewrites no file.
3. **Only the cut makes anything final.** A group may [restart from any log that has the cut](../docs/internals/replication.md), so a file, an object or a device leaves a group only after a cut covers the entry that says so.
4. **A new field is zero in ordinary work** where it can be, so that old entries are a case of the new ones.

## Built

| Format | Change | Entry |
|---|---|---|
| Cut | A term beside each index, and each group's latest reign in the topology | [replication.md](../docs/internals/replication.md) |
| Topology | Small voters, nodes whose slices wait, a cluster's site, its tokens for stores, resets of retention | |
| Write batch and log | A mark after a name states a type | [series-types](series-types.md) |
| Manifest | Files that list slices by ID and checksum, with their runs. Copies of a group's state | [manifests](manifests.md) |
| Retention rule | Closed times | [closed-times](closed-times.md) |
| Store | Numbered catalogues that are only created, and an owner | [backup.md](../docs/reference/backup.md) |

## Placement: cells

Today a device's home is its hash modulo a number that follows from the cut's length, and a group only ever divides. Cells need a device's home to follow from a label, also in a cluster that already has data.

| Option | Outcome |
|---|---|
| Keep homes by hash, and place only slices by cell | No new entry. But a slice has devices of many farms, and the grid is drawn at the homes, so a farm's board still calls every group |
| Let a split divide by a label's value | The cut's length still says everything. But each old group has every farm, so 96 groups and 16 cells make 1,536 |
| **Move sets of devices between groups** | Chosen. It also lets a farm change its cell, and groups merge when a cluster shrinks |

```
Topology  PlaceBy   the label, or empty
          Cells     [[node...], [group...]] × n          a group's replicas and holders come from its cell's nodes
          Regions   [value, [group...]] × m              sorted; a device of that value hashes over those groups
          Move      [from group, to group, value, hash range]   at most one for each pair of groups at a time
entries   Arrive    [move, the devices' series, tombstones, slices and heads]    at the new home; no snapshot sees them yet
          Leave     [move, index up to which Arrive has them]                    at the old; later parts for them are refused as moved
Position  With      [group, index]: a cut takes this position only together with that one
```

A value that has no region hashes over all groups as today, so a cluster without a label is the case of no regions, and a new farm is written at once and gathered later.
The old home first rewrites the moving devices into slices of their own, which is the rewrite that a split already has, and the new home takes those by hard link or copy, as a child does.
`With` is what `Position.Split` already does for two groups, so a split becomes a move into a new group. No snapshot lacks a device or has it twice.

A query needs no map of its snapshot's age: it asks both ends of any move that is younger than the floor, and each answers as of its own index. A pin keeps the move listed for as long as it lasts.
A cut stays one index for each group, and groups keep their numbers, so tokens do not change. An emptied group stays in the cut, and costs a byte there.

Holders stay a preference, computed by one function from the cell's nodes, with today's two sides and exceptions. The state names the real ones, so changing that function changes no format.

**Differences.** A reply to a gateway names the cut that it differs from by `Cut.Clock`, and lists only the groups that moved. An edit of the topology is logged as the members of its map that changed,
and for `Nodes`, `Groups` and `Regions` the items that did. Both are sent whole to whoever lacks the base.

## History in an object store

A slice's ID and checksum are its name anywhere, and a manifest has no places. So offloading is one entry and one field.

```
Topology  Offload   [store, age]                         the store's owner is a token, as for backups
entry     Offload   [store's number, [file...]]          each object has been read back against its checksum
          Recall    [[file...]]                          each has its local copies again
state     a file's Store: zero, or the store that has it. Its holders are then only where it is cached
object    slices/CLUSTER/GROUP-JOB-SEQUENCE-CHECKSUM     a child of a split names its parent's object until it rewrites it
```

An object is deleted when its file is dead in every group that names it, a cut covers that, a delay has passed, and the cluster has just renewed its token. Manifests and coarse levels stay on the nodes.

## Writes

**Corrections.** `Replace` is a `Bulk` with a span for each series. It logs the tombstones and adds the files at one index, so no snapshot has a hole. A long file is one job for each device, whose slices are built before the entry.

**The tick as the unit.** A part already holds many devices, and its receipt names points by ordinal, so a gateway can join a tick's posts and trace refusals back with no new format.
Heads of device rows would need one: a batch whose columns are grouped by device, each with its length and span, and a state whose heads are those rows. They are a version of the batch and of the state, and touch nothing above.
Whether they are worth their cost to dashboards is to be measured first.

**Text** is in [series-types](series-types.md).

## The ledger: tokens, boards and the audit trail

There may be 40,000 tokens, and the trail only grows. In the topology they would be logged whole with each edit, and in the control group's log they would delay cuts.

| Option | Outcome |
|---|---|
| Series of text in the home groups | No new group. But a retention rule or a delete could reach them, and they have no compare-and-set |
| **One more Raft group, a map from keys to versioned values** | Chosen. It has a place in the cut like a home group, so recovery, backups and "after this has ended" need nothing new |

```
entry     Put       [[key, the version that it must have, value or nil]...]    all or none
keys      token/NAME, board/ID, audit/INDEX, secret/N
```

Each node keeps a copy of the tokens, with the index that it has reached. Every request already reads or covers a cut, which gives the ledger's index, so a node knows whether its copy is current before it answers.
The ledger's number is below that of the control group and above those of all home groups, so the cut carries its index beside the list, and the list's length keeps its meaning.
