# A promotion did not name the backups of a source that was put back

State: fixed
Covers: promotion_hides_later_backup

**Found by** a model that tested the fixes to standbys, before their release.

**How it showed.** It exited 0 without their points.

**Cause.** Their snapshots were earlier than the one shown, so the new order took them for no news.

**Fix.** A promotion names a backup with a later ID as left behind.

**Tests.** `TestAPromotionNamesTheBackupOfASourceThatWasPutBack`, under `standby-put-back`.

**Cost.** None.
