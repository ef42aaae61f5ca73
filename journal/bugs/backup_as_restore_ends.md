# A backup that began as a restore ended could be of a part

State: fixed
Covers: backup_as_restore_ends

**Found by** the model that tested the operator's tools in the third session, as a lead from the code. It was not seen on real nodes.

**How it showed.** The cut is read while the restore is unfinished, and the restore ends before the topology is looked at.

**Cause.** The two were read one after the other.

**Fix.** The cut is read again unless the restore's state was the same before and after it.

**Tests.** `TestNoCutFromBeforeARestoreEndedIsBackedUp` fails under the mutant `backup-cut-restore`.

**Cost.** None.
