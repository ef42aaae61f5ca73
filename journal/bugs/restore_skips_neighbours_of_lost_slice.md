# `restore --match` left out series that were in no lost slice

State: fixed
Covers: restore_skips_neighbours_of_lost_slice

**Found by** the model that tested the third session's fixes for the index and backups.

**How it showed.** Nine deleted series did not come back, since a tenth in the same file of the backup met a slice with no copy. The command said so, and exited 1.

**Cause.** A file's series are written together, and one that cannot be checked fails the write.

**Fix.** The series of such a write are then tried one by one, for 30 s. The message says that a narrower selection may bring back more.

**Tests.** `TestARestoreBringsBackTheNeighboursOfALostSlice` failed without the fix.

**Cost.** Up to 30 s more for each such write.
