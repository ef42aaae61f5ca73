# Turning on a label could fill disks that were half full

State: fixed
Covers: new

**Found by** the tester of transfers, on three nodes with four groups, whose disks were 55% full.

**How it showed.** Within 16 s the copies and their merges had filled the disks to 95%, and `status` exited 1. With the fix they reached 90%, and the move took 88 s. Those are one run each.
An earlier run never finished and refused live writes, and we blamed the move. But merges of its fresh backfill had filled those disks, as they did with no label too.

**Cause.** A round always had four givers, and only the memory for series was checked beforehand.

**Fix.** A round of a change of label has only as many givers as the median disk has twice the space for. With none it waits, and `status` says why.

**Not covered.** The rounds that balance cells make no such check, and fail if they find the disks short.

**Test.** `TestDevicesMoveOnlyOnceTheDisksCanTakeTheirCopies`.
