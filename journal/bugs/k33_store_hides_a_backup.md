# A prune trusted a store that keeps hiding one key

State: fixed
Covers: K33

**Found by** the project's records (K33).

**How it showed.** No run on a real store has shown it. With a mock whose every listing lacks the newest backup, a prune deleted the files that only that backup needs.

**Cause.** A listing said which backups there are. Two listings, a key stored just before, and a roll that each backup replaced all narrowed the gap, but the roll could lose an update, and lacked earlier releases' backups.

**Fix.** [Numbered catalogues](../backup-catalogues.md) say which backups there are, and are fetched by their keys. A file of an earlier release goes only if a dropped backup names it, or once the policy has dropped a backup that is newer than all of that release's.

**A wrong guess.** We held that an index needs no conditional write if it only adds to the listing. It then has the listing's faults whenever it loses an update, and a bucket that replaces nothing refuses it.

**Tests.** `TestNoListingSpoilsABackup`, `TestAPruneSparesAHiddenBackupOfAnEarlierRelease` and `TestBackupsThatNoListingShowsAreFoundAndSpared`. The mutants are `backup-unlisted` and `prune-hidden`.

**Cost.** What a failed backup of an earlier release left stays in the store until that release's backups are outdated. Nothing can find a backup of an earlier release that no listing ever shows, so one that is dropped by name takes along the files that it shares only with that.
The record's other half, `EINVAL` on a disk with blocks over 4,096 bytes, fails visibly, and we had no such disk to try it on.
