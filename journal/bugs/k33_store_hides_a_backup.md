# A prune trusts a store that keeps hiding one key

State: open
Covers: K33

**Found by** the project's records (K33).

**How it showed.** No run on a real store has shown it. With a mock whose every listing lacks the newest catalogue, a prune deletes the files that only that backup needs.

**Cause.** A listing is the only way to learn which backups there are. A prune lists twice and looks for a key that it has just stored, which finds stale listings, but not one that leaves out a single key every time.

**Fix.** We see none. Catalogues could name the one before, but nothing names the newest, and an index object would need a conditional write that not all stores have. The record's other half, `EINVAL` on a disk with blocks over 4,096 bytes, fails visibly, and we had no such disk to try it on.

**Tests.** `TestAPruneSparesABackupThatEveryListingHides` is expected to fail.

**Cost.** None.
