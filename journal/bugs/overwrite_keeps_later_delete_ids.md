# A cluster that `follow --overwrite` sends back keeps the IDs of later deletes

State: open
Covers: overwrite_keeps_later_delete_ids

**Found by** the model that fixed [fallback_keeps_later_delete_ids](fallback_keeps_later_delete_ids.md), in the simulator.

**How it showed.** The earlier backup brings deleted points back, as ordered. After a promotion, that delete is sent again with its ID. It succeeds, and erases nothing. With a new ID it works.

**Cause.** A standby only adds IDs of deletes, and no entry takes one back.

**Fix.** None has been tried. It needs an entry that makes a group's IDs those of a backup, and so a cluster version.

**Tests.** `TestAStandbyThatIsSentBackForgetsLaterDeletes`, which is expected to fail.
