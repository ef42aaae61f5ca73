# A delete erased nothing after a standby had fallen back

State: fixed
Covers: fallback_keeps_later_delete_ids

**Found by** a model that tested the fixes to standbys, before their release.

**How it showed.** A new standby passed over a damaged backup, and was promoted from the one before. A delete that was sent again got 200.

**Cause.** Its first restore had adopted the damaged backup's IDs of deletes. Falling back was new.

**Fix.** Once a backup is shown, the IDs [become just its own](overwrite_keeps_later_delete_ids.md).

**Tests.** `TestAStandbyKeepsNoIDsOfDeletesFromABackupThatItPassedOver`.

**Cost.** It waits for cluster version 6.

**What went wrong.** The first fix had that restore adopt none, which [lost corrections](as_is_promotion_lacks_delete_ids.md).
