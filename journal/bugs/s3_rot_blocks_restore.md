# One unreadable object stopped a restore, and could not be mended

State: fixed
Covers: s3_rot_blocks_restore

**Found by** the model that tested the operator's tools, in this round.

**How it showed.** One bit flipped on an S3 server's disk, which then broke that object's answer off. The restore lacked the whole group, nothing named the object, and `--recheck` failed.

**Cause.** Only a missing object or wrong bytes were damage. Any error was an outage of the store.

**Fix.** An object that cannot be read for 90 s, while the store can be listed, is damaged. After the first such object, three tries suffice.

**Tests.** `TestAnObjectThatCannotBeReadIsNamedAndReplaced`, `TestARestoreGoesOnPastAnObjectThatCannotBeRead` and `TestAnOutageOfReadsIsNoDamage`, under `store-rot` and `store-outage`.

**Cost.** 90 s on each node that meets such an object.

**What went wrong.** An unreadable catalogue or image still fails `list`, `prune` and `--recheck`, visibly, until it is removed.
