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
A run that succeeds closes with a fresh epoch, which also ends runs that began beside it.

Seals, merges and bulk jobs needed nothing: their entries name a job, which a change of leader closes, or they carry the holes of later deletes.

## Why the simulation had not found it

The first test of this passed with the fence removed. In the simulated network a caller's hang-up reached the handler even across a cut, so a step that was cut off always stopped at once.
The hang-up now waits for the link. Without the fence, seed 27 then brought back 726 points. The mutant `restore-close` keeps it so.

## A wrong guess

Adding the range to the Go client's `Deleted` looked harmless. Two of our own tests compared that struct with `==`, and failed. It stays, since a caller who says `now-1h` has no other way to learn the range, and the changelog names it.

## A run that vanishes

At first a run renewed its epoch every 5 s, and a group refused its writes once the floor and a delete had both passed the last renewal. That left 65 s.
When the command and its node died without hanging up, each leader finished its step, and an operator who then deleted the half-restored points saw some come back.
`TestARestoreWhoseNodeDiedUndoesNoDelete` showed it within the first 53 seeds. No confirmed write was lost, since a restore overwrites nothing. Nor was a
half-restored cluster called whole: `status` says that a full restore is unfinished until it is run again or given up.

| Option | Verdict |
|---|---|
| Every delete suspends open epochs until their next renewal | Not built. Steady deletes would starve a restore, and a renewal that was in flight when its node died would open the epoch again |
| Every delete closes all epochs | Not built. A restore would never end beside steady deletes |
| **Before a delete, the leader asks each open epoch's node, and closes the epoch unless the run is going on** | Chosen. A late answer only closes an epoch, so time decides cost and never safety |

So renewals and the lapse are gone, with their special case in splits. A node that was only paused finds its epoch closed and answers `unavailable`, and the command begins another run, which keeps the counts.
The mutants are `restore-orphan`, `restore-alive` and `restore-again`.

On four real processes, a restore of 14.4 million points lost its command while its node was frozen, and everything was deleted at once. In three tries 8.6, 8.7 and 14.0 million points came back.
After the change none did, and the delete took 2.0 to 2.3 s.
