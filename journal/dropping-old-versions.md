# Upgrades roll only from cluster version 6

This decision stands. It was first made for version 4, and [later for 6](#raising-it-to-version-6).

## The problem

`OldestVersion` was 1, so some forty places asked whether a call or an entry of 0.4.0 or 0.5.0 could be used, and had a second way if not. Those ways were where the last round's upgrade bugs lay,
and [one](bugs/copy_in_held_upgrade_ends_original.md) could not be mended while a process without a run might be a member.

## Options for a directory at an older version

| Option | Result |
|---|---|
| Refuse it, and ask for 0.5.0 in between | Not allowed: every release's data must open |
| Raise the version as a topology is decoded | One line, but a node that is started by mistake among old ones would save the new version, and could not go back |
| **Take version 4 for granted, keep other releases out, and let the control leader raise it** | Chosen. A lone new node among old ones reaches no majority, so it logs nothing new |

A 0.5.0 node in a cluster at version 3 can read all of version 4, but could pass it on to a 0.4.0 node. So the transport asks for version 5 of its peers while the cluster is below 4.
An old disk from below version 4, under the new program, therefore waits until its peers are upgraded too.

The rules of retention must keep their former reading in the moment before the rise as well, so `Topology.FormerReading` gives the same answer on both sides of it.

## What went, and what stays

Gone are the gateway's own folding with its unrounded totals, the respelling of selectors for older nodes, the preview that 0.4.0 sent, and the adding of the rule that guarded a way back to 0.3.0.
Stored data still needs the old readings of rules, the removal of that guard, and the spelling in which 0.5.0 stored some rules. We first meant to delete that too. But an operator who then lengthened such a rule
by its typed name would have added a second one behind it, and lost points.

`testdata/stopped/0.3.0` is three real nodes of that release, with a rule for a bucket and a delete that claimed no ID.

## Raising it to version 6

Six known issues existed only while a node of 0.6.0 ran beside a later one, or could come back, and three of them had been shown to have no fix. 83 places asked for version 5 or 6.

| Option | Result |
|---|---|
| Keep rolling from 0.5.0 and 0.6.0 | The six stay, and each change must be tested beside three releases |
| Have users roll through 0.6.1 | They meet the six on the way |
| **Stop an older cluster as a whole** | Chosen. It is the path that versions below 4 already took. It costs those users one stop |

Writers went, and readers stayed: the statement in a bar of 0.6.0, the mark of uploads from before the rise, and rules and marks of unknown origin.
Flags such as `Lean` and `Masks` are no longer read, but are still sent, since a worker of 0.6.1 obeys them. The control group's entries still ask for version 5 as they apply, since old ones are replayed.
The watch that cleared fields for 0.6.0 is now one step of `Topology.Raise`.

We had taken the greeting to keep every new process out of an old cluster. But one without a directory knows no version yet, and a 0.6.1 node that is held at version 5 would talk to it. So it now checks the topology before it asks to join.

`testdata/stopped` also has three real nodes of 0.5.0 and of 0.6.0, with their backups and a standby. Our first test had the standby follow them on, and failed: at other ports they are a copy, and rightly begin a line of backups of their own.
So a second test stops a running 0.6.0 and starts it in place.
