# What a rename asks the cluster

A rename is a client's program. It judged retention by a clock, left no trace when it was interrupted, and knew nothing of held values.

## The time

**Rule.** Points are left to expire only if they are due under both names at the latest time that any group has logged. The command succeeds only when the old names are empty.

| Option | Outcome |
|---|---|
| A node's clock, checked against the command's | Release 0.6.1. On that node's machine they are one clock |
| A majority of clocks, as in a preview | Not built. A group with one voter follows no jump of its clock, so the answer could still differ from what expires |
| No question: copy all, and erase what was not refused | Not built. An answer lists only 100 refusals, and a step erases one span of up to 200 series |
| The logged cut-offs | Chosen. The call that awaits a change of rules now returns their time. Release 0.6.1 skips that reply, so it needs no new version |

A cut-off that moves during a step refuses its oldest copies, and the step is done again. Moving spared values used the gateway's clock too, and now takes the step's time.

## Unfinished renames

**Rule.** The topology has a rename's command from before its first step until the old names are empty, and `status` fails meanwhile.

The baton could not serve: it is free between steps, and after a failure that the command survives. The command is its own name, with `now` spelt as a date, so the line that `status` prints can be pasted.
A rename that still runs also fails `status`, since telling it from a dead one would take a timeout. Backups do not carry the record.

## Held values

**Rule.** A value holds under the new name as under the old, or the rename is refused before it changes anything.

Markers and spared values already moved. Random series of all three kinds gave the same answers through four renames, between equal rules, longer ones and none. These cases did not:

| Case | Was | Now |
|---|---|---|
| The new name has another hold, or lacks the unit | Other answers | They are copied if it has no settings and no other series, and otherwise it is refused. At first we always refused, which broke the manual's own example |
| The new field has text or markers among the old one's numbers | They ended the values | Needs `--merge`, as other numbers do |
| A spared value moves to a device with no points, or stays on one that loses all | Lost within a minute | Refused, unless its field holds `forever` |

The second check is left out when a rename is resumed, since the other kinds may have come from it.

`import --replace` of an unchanged file lost a value too, if that point had expired since the export: the span erased the spared value, and the file's point was too old to store.
The entry now brings each series' last such point as its spared value. Leaving expired times alone would have ignored a correction of that value, and refusing would have stopped every file that reaches back to the cut-off.

## How it works in 0.7.0

### What a rename's step logs and reads

A step's erasure logs a bar that names no points. A write whose sender has left is thus stored under the old name, where a delete would have kept it out.

The topology lists the renames that have begun and not ended, each by its command, for `status`.
