# A file of no bytes passed for whole

State: fixed
Covers: emptied_backup_file_passes_for_whole

**Found by** a model that tested release 0.6.0.

**How it showed.** A prune dropped the last good backup, and later backups shared the empty file and exited 0.

**Cause.** A listed size of 0 meant "not listed", and an object that was not listed only had to open.

**Fix.** A listing vouches for an object only by its exact size. Any other is read and checked. A changed byte cost the last good backup in the same way, so a prune also reads what the oldest backup to stay has gained over those that go. A prune now also goes on past an object that it cannot delete.

**Tests.** `TestNoSpoiltFilePassesForWhole`, `TestAnObjectThatCannotBeDeletedKeepsNoOther` and `TestEveryCommandAgainstEveryFaultOfAnObject`, under `backup-emptied`, `prune-successor` and `prune-past-refusal`.

**Cost.** A prune reads about as much as the backups that it drops have uploaded, on one node and unpaced.

**What went wrong.** A backup without `--recheck` still shares a slice of the right size whose bytes have changed. Only reading all of history each time would show that.
