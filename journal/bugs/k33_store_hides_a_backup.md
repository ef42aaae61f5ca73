# A prune trusted a store that keeps hiding one key

State: fixed
Covers: K33

**Found by** the project's records (K33).

**How it showed.** No run on a real store has shown it. With a mock whose every listing lacks the newest backup, a prune deleted the files that only that backup needs.

**Cause.** A listing said which backups there are. Two listings, a key stored just before, and a roll that each backup replaced all narrowed the gap, but the roll could lose an update, and lacked earlier releases' backups.

**Fix.** [Numbered catalogues](../backup-catalogues.md) say which backups there are, and are fetched by their keys. No file of an earlier release goes until the operator has dropped that release's unlisted backups [as a whole](prune_spoils_unlisted_backup.md).

**A wrong guess.** We held that an index needs no conditional write if it only adds to the listing. It then has the listing's faults whenever it loses an update, and a bucket that replaces nothing refuses it.

**Tests.** `TestNoListingSpoilsABackup`, `TestAPruneSparesAHiddenBackupOfAnEarlierRelease` and `TestBackupsThatNoListingShowsAreFoundAndSpared`. The mutants are `backup-unlisted` and `prune-hidden`.

**Cost.** A store of an earlier release needs one prune with `--unlisted`.
The record's other half, `EINVAL` on a disk with blocks over 4,096 bytes, fails visibly, and we had no such disk to try it on.
