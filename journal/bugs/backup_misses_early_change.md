# A backup shares a slice that was changed before its base ended, or that a failed backup left

State: open

**Found by** a model that read the fix of [backup_shares_changed_slice](backup_shares_changed_slice.md).

**How it showed.** A slice in the store was changed, kept its size, and was given a time just after its upload. The next backup succeeded, and did not mend it. A backup's inventory also shares a changed slice that no backup names, without asking to read it.

**Cause.** `Inventory.Changed` looks only at the base's objects, and only for times after the base was stored. No backup records the time that each object had when it was uploaded.

**Fix.** None yet. Reading all that is newer than the base's start would read every upload back once, and reading all leftovers would have each retry read what the earlier tries stored. Recording each object's time needs a change of format.

**Tests.** `TestABackupMendsAFileThatWasChangedWhileItsBaseRan` and `TestAChangedLeftoverOfAFailedBackupIsNotSharedUnread` are expected to fail.

**Cost.** None.
