# One stalled disk held up every backup and restore

State: fixed
Covers: backup_hangs_on_stalled_disk, restore_hangs_on_stalled_disk

**Found by** the model that ran the history check, in this round.

**How it showed.** With one disk of five stalled, a backup and a restore stood still until it came back.

**Cause.** A call waits for as long as its node answers pings, and a call to the system sees no context.

**Fix.** A node that is stuck, or whose disk ends no read, refuses this work, and gives back what it has after 3 to 6 s. Other holders then take it.

**Tests.** `TestARestoreGoesOnWithoutAStalledDisk`, which fails under `backup-stalled`.

**Cost.** None.
