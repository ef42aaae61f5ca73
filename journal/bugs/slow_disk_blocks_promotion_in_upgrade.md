# On slow disks, no promotion ended during an upgrade

State: fixed
Covers: slow_disk_blocks_promotion_in_upgrade

**Found by** a tester, a model, in the fix of [new_source_in_upgrade_blocks_promotion](new_source_in_upgrade_blocks_promotion.md). No release had it.

**How it showed.** That bug came back where an fsync took 60 ms.

**Cause.** A turn ended after 500 ms on a node that did not lead, and a stand-in never leads.

**Fix.** A stand-in's turn goes on. Since it may be stale, it ends no restore once the cluster has ceased to be a standby.

**Tests.** `TestAStandInEndsAPromotionHoweverSlowly`, under `promotion-slow`. The stale turn was found by reading, and has `TestALateStandInEndsNoRestoreThatFollowsThePromotion`, under `promotion-stale-turn`.

**Cost.** None.
