# A prune trusts a store that keeps hiding one key

State: partly fixed
Covers: K33

**Found by** the project's records (K33).

**How it showed.** No run on a real store has shown it. With a mock whose every listing lacks the newest catalogue, a prune deleted the files that only that backup needs.

**Cause.** A listing was the only way to learn which backups there are. A prune lists twice and looks for a key that it has just stored, which finds stale listings, but not one that leaves out a single key every time.

**Fix.** Before it publishes, a backup writes its ID and the others' to `backups/roll`. Prunes, restores and `list` fetch that by its key, and then fetch each catalogue or draft that it names and the listing lacks.

**A wrong guess.** We first held that an index needs a conditional write. It does only if it is the truth. This one adds to the listing, so a lost update harms nothing by itself, and each writer also names the backups that have a lease.

**Still open.** A backup is still missed, and a prune deletes its files, if listings hide it and the roll lacks it too. That takes one of an earlier release that no later listing has shown, a roll that was destroyed, or a whole backup that runs while another's write of the roll is held up. The manual goes on asking for a store whose listings are up to date.
`TestAPruneSparesAHiddenBackupThatIsNotOnTheRoll` is expected to fail. It is the first test of this bug, which the fix had changed to enrol its backups, as a second reader, a model, saw.
The record's other half, `EINVAL` on a disk with blocks over 4,096 bytes, fails visibly, and we had no such disk to try it on.

**Tests.** `TestAPruneSparesABackupThatEveryListingHides`, `TestAPruneSparesAHiddenDraft`, `TestTheRollNamesWhatIsThereOrBeingMade` and `TestBackupsThatNoListingShowsAreFoundAndSpared`. The mutants are `roll-written` and `roll-read`.

**Cost.** One small object, which earlier releases leave alone, and a few more calls for each action. A versioned bucket keeps a version of it for each backup.
