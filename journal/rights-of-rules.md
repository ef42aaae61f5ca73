# A rule stays within its owner's rights

This decision stands.

## The problem

Rules write with the cluster's own rights, since a reader's alert must store episodes. Testers used that to erase an admin's episodes, to halve everyone's mean, to read a hidden price, and to have new devices refused.

## Whose series it is

A rule's record keeps a claim for each definition, with the scope that it had. A claim is granted only if none of its series has points of another's, so a series belongs to the latest claim that has it. The record is forgotten only when no such series is left.

| Option | Why not |
|---|---|
| A bit on each series or point that a rule wrote | It would have to travel through checkpoints, moves, renames, backups and exports, and results of 0.7.0 have none |
| Refuse senders' writes to claimed series | Exports could not be loaded again, nor final statistics corrected or renamed |

So ownership goes by series. Points that someone adds to a claimed one are the rule's to replace, as they were.

## Episodes with a field's name

`hot_bearing{turbine="T3"}` must bring episodes, and `power{turbine="T3"}` must not, even if an alert is named `power`.

| Option | Why not |
|---|---|
| Refuse such a name, or flag it when the rule is applied | The field may come later |
| Let each group decide | Episodes and their field lie in different groups |
| Ask the groups before every query | One more round for each chart of a cluster that has rules |

The gateway asks, but only if a selector may pick the name of an alert. Each node reads the rules every second, and trusts those names for 3 s. A new alert waits as long before its first round. A node whose names are older asks for every query, so it is slower and still right.
The query then lists the episodes that it would pick, the fields of those names among its own series, and only then those on any device. The last needs every group that may have the name.

Episodes whose rule the cluster has no record of, as after `restore --match`, are not hidden.

## Episodes and scopes

A scope's selectors are restated for `_source_measurement`, and intersected with the query's. A selector that limits names counts only for alerts whose claim shows that it has all their fields. A scope that tests neither names nor measurements needs none of this.

## Room

A write's header says that it is a rule's, which an older leader may ignore. Evicting results for live series would be exact, but results may be final. So there are fixed shares: 80% of an index for all rules, and 12% for one reader's episodes. In the testers' scripts, the index now stops at 0.80 and 0.16, where both reached 1.00.
A cluster whose index is fuller than 80% keeps its results' series, but a new device gets none until there is more memory.

## Cost

A claim adds its scope to the rule's record. A write's header grows by one byte. A query that may pick an alert's name takes one to three more rounds, and others take a comparison for each alert.
On three nodes of a busy machine with 1,000 devices, the median chart of one series took 1.1 to 1.6 ms, with rules or without. It took 1.8 ms for a field with a namesake alert, and 2.9 ms for episodes by their name alone.
