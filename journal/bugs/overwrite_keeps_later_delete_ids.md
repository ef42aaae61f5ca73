# A cluster that `follow --overwrite` sent back kept the IDs of later deletes

State: fixed
Covers: overwrite_keeps_later_delete_ids

**Found by** the model that fixed [fallback_keeps_later_delete_ids](fallback_keeps_later_delete_ids.md), in the simulator.

**How it showed.** The earlier backup brings deleted points back, as ordered. After a promotion, that delete is sent again with its ID. It succeeds, and erases nothing. With a new ID it works.

**Cause.** A standby only added IDs of deletes. A former primary that was overwritten also kept its groups' progress of its own deletes, which stops a repeat just as well.

**Fix.** After each round, `MirrorIDs` entries make the IDs those of the backup, and drop all progress. Forgetting all and adopting anew was rejected: a promotion in between would let a repeat erase corrections.

**Tests.** `TestAStandbyThatIsSentBackForgetsLaterDeletes`, `TestAClusterThatIsOverwrittenForgetsItsOwnDeletes` and `TestLateIDsOfAnEarlierBackupAreStale`, under the mutants `mirror-ids`, `mirror-progress` and `mirror-late`.

**Cost.** One more entry for each group and round. It waits for cluster version 6, and then takes effect with the next backup. A cluster that was promoted before that keeps its IDs.
