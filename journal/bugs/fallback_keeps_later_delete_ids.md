# A delete erased nothing after a standby had fallen back

State: fixed
Covers: fallback_keeps_later_delete_ids

**Found by** a model that tested the fixes to standbys, before their release.

**How it showed.** A new standby passed over a damaged backup, and was promoted from the one before. A delete that was sent again got 200.

**Cause.** Its first restore had adopted the damaged backup's IDs of deletes. Falling back was new.

**Fix.** That restore adopts none. They come once a backup is shown.

**Tests.** `TestAStandbyKeepsNoIDsOfDeletesFromABackupThatItPassedOver`, under `standby-seed-ids`.

**Cost.** None.

**What went wrong.** A leader of release 0.6.0 still adopts them. A standby that was [sent back](overwrite_keeps_later_delete_ids.md) needed a fix of its own.
