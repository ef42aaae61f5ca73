# After `promote --as-is`, a repeated delete erased corrections

State: fixed
Covers: as_is_overwrite_gets_unearned_delete_ids

**Found by** a model that tested the fix of [fallback_keeps_later_delete_ids](fallback_keeps_later_delete_ids.md), before its release.

**How it showed.** A new standby copied most of a damaged backup, and was promoted as it was. A repeat of a delete from before that backup erased all 40 corrections.

**Cause.** That fix had a standby take IDs of deletes only from a backup that it shows.

**Fix.** A standby's first restore adopts them again. Before any standby shows a backup, it also adds that backup's IDs as unfinished, which has a repeat refused.
At first it added them as finished. A cluster that kept points of its own then answered such a delete with 200, and erased nothing.

**Tests.** `TestAPromotionAsIsHasTheIDsOfTheBackupThatItKeepsAPartOf`, and `TestAPromotionAsIsRefusesADeleteThatItsOwnPointsNeverMet` under the mutant `standby-seed-ids`.

**Cost.** Below cluster version 6, a standby that then falls back keeps those IDs. That is the lesser harm, as a delete can be sent again with a new ID.
