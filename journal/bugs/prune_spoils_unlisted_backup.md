# A prune deleted files of an earlier release's backup that no listing showed

State: fixed

**Found by** the catalogues' author, as a limit of them. No real store has shown it.

**How it showed.** Release 0.5.0 makes three backups, and every listing lacks the second. A prune drops the first, and deletes a file that only those two share.

**Cause.** Nothing can find such a backup: 0.5.0 rebuilt its roll from listings. The prune guessed that a file was free if a dropped backup named it, or if the policy had dropped a later release's backup.

**Fix.** No file of an earlier release goes until one prune has had `--unlisted`, which drops the backups that the catalogue lacks. The same goes for what this release uploads before the version rises, since the cluster may go back and share it. The catalogue records the flag, so none of them comes back without its files.
A prune that would leave such files in a full store is refused, and names the flag.

**What we did not choose.** `--keep N` could go on by itself, since a file that is in a dropped backup and not in the oldest kept one should be in no later one. That fails for the backups of a copy of the cluster,
for disks that were put back, and for a file that was uploaded twice.

**Cost.** One command after the upgrade. Until then a store can hold as much more as it had at the upgrade.

**Tests.** `TestNoPruneSpoilsAHiddenBackupOfAnEarlierRelease`, `TestUnlistedBackupsAreDroppedOnceAndForAll` and `TestAPruneFreesAFullStore`. The mutants are `prune-hidden`, `prune-before-rise`, `prune-closes` and `prune-full-held`.
