# Saved boards and the records of exports could fill a disk past its reserve

State: fixed
Covers: new

**Found by** the tester of reads, who saw a node's directory grow with each saved board, and then read the code.

**How it showed.** On a simulated node that refused writes for lack of space, 4 MiB of boards were still taken, until the log had no space and the node ended. Any reader could have done that, by exports too.

**Cause.** The registry's entries passed no check of the disks, and the space set aside for checkpoints left out its tables, which may have 64 MiB.

**Fix.** What a reader may add stops at the reserve, as writes do. Removals, tokens and the records of changes go on, as all administration does. The reserve counts the tables.

**Tests.** `TestReadersCannotUseUpTheReserve` and `TestTheReserveHoldsACheckpointOfTheRegistry`.
