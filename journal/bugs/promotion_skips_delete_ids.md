# A promotion skipped its backup's IDs of deletes

State: fixed
Covers: promotion_skips_delete_ids

**Found by** a model that tested release 0.6.0.

**How it showed.** A repeated delete then erased confirmed corrections. Boards and revocations were skipped too.

**Cause.** The order cancelled their copying, and no later stage looked whether that had ended.

**Fix.** A promotion finishes it, or says that it could not and exits 1. A standby also finishes it before it turns to the next backup, and a damaged image no longer keeps it from the others.

**Tests.** `TestAPromotionHasItsBackupsIDsOfDeletesOrSaysSo`, under `standby-settles`.

**Cost.** In that moment, a store that hangs holds `--now` up for 30 s.
