# A move keeps its copies, and a stray copy is found again
Status: current.

## The problem

On two of three clusters of 48 machines, charts failed with "no sound copy". In the one that was examined, the manifest named three new holders for 18 slices,
and only the three former holders had them. The 18 were the oldest of their window, and the later ones were on all six nodes.

That order gave the cause away. A leader copies up to 64 slices, and then logs them in one entry. Until then the manifest does not name the new holder,
so its audit was told that the copy was surplus. Thirty seconds later it asked the named holders, which confirmed theirs, and deleted its own.
A batch that outlasted an audit and those thirty seconds lost its first slices on all new holders, and was logged all the same. Release 0.3.0 has the same code.
The restart and the mixed releases looked like causes, but the simulation needs neither.

The race deletes no last copy: the former holders keep theirs until the new ones confirm. But removing a drained node looked only at the manifest.
In the simulation, draining and removing all three holders lost 9 to 12 slices for good, in each of three seeds. `TestSimulation` drains only one node at a time.

## The choice

| Option | Verdict |
|---|---|
| The leader does not call a copy surplus if placement wants it on that node | Chosen. It has no state, so it outlasts restarts and changes of leader |
| Confirm each copy again before logging | Not built. A slow batch would lose its first copies again and again |
| The leader adds to a missing slice's holders the nodes whose last audit listed it | Chosen. It needs no new call or field, so only the leader must run the new release |
| A holder asks every member for a missing slice | Not built. A slice that is really lost would cost a call to each node every second |
| The former holder pushes its copy | Not built. Its audit stops at its own missing slices, so two nodes could wait for each other |

`TestSlowMoveKeepsItsCopies` and `TestStrayFilesAreFoundAgain` each failed on all three seeds before the change, and pass on 40 after it. Their mutants are `arriving-copy` and `stray-copy`.

## On real processes

Six nodes held 150 slices, and 75 of those lay only on three of them. The other three ran under `strace`, which delayed each `fsync` by 0.6 s, and a seal every 5 s made them audit.
The first three were then removed at once, and their directories deleted. Each release ran once.

| Release | Copies that new holders dropped during the move | Slices lost | The chart afterwards |
|---|---|---|---|
| 0.3.0 | 166 | 55 | 503 |
| This one | 0 | 0 | Right |

## What is left

A leader that runs 0.3.0 can still strand slices, and a node can act on an answer from before placement changed. The second rule repairs both, once the former holders
have audited, which they do at their start and every two minutes. It cannot help after they are removed, so [a removal asks the disks](removal-asks-disks.md).
