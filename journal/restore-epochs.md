# Fencing a restore

Status: current.

## The problem

A restore's steps run on the groups' leaders, and write as clients do. A node that was cut off kept trying its step. The others finished, the points were deleted again, and the node
returned and wrote 39 of them back. The rule against late copies did not help, since each try was a new write with a fresh index. A step that was done twice also counted its own points as "there already".

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| Stop a step whose node has lost touch | A paused node wakes and writes before it notices |
| Refuse a step's writes after any delete since it began | A restore would never end beside steady deletes |
| One epoch for the whole cluster | Two restores of different series would fail each other |
| Fixed IDs for a step's writes, so that receipts give the counts | Receipts last a minute, and go sooner when memory is short |
| **An epoch for each restore, opened and closed in every group's log** | The check is made where the entry is applied, so no pause can slip past it. The same record counts the new points |

A restore is named by its backup, selectors and range. A later run has a later epoch, so failing over to another node fences the first one's steps.
A run that succeeds closes with a fresh epoch, which also ends runs that began beside it. A run that vanishes stops renewing, and its writes are refused once the floor and a delete have both passed its last renewal.

Seals, merges and bulk jobs needed nothing: their entries name a job, which a change of leader closes, or they carry the holes of later deletes.

## Why the simulation had not found it

The first test of this passed with the fence removed. In the simulated network a caller's hang-up reached the handler even across a cut, so a step that was cut off always stopped at once.
The hang-up now waits for the link. Without the fence, seed 27 then brought back 726 points. The mutant `restore-close` keeps it so.

## A wrong guess

Adding the range to the Go client's `Deleted` looked harmless. Two of our own tests compared that struct with `==`, and failed. It stays, since a caller who says `now-1h` has no other way to learn the range, and the changelog names it.
