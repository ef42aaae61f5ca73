# A node of 0.6.0 gives a half-upgraded standby a source that it does not follow

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** A held standby of A had three upgraded nodes and one of 0.6.0. Through that one it was told to follow B, whose newest backup was older than the one of A that it showed.
The order got 200, but the standby stayed at A's backup and advised `follow --overwrite`. Upgraded nodes refused that, and the order to follow A again. `standby promote` exited 0 with A's points, and no word of B. Release 0.6.0 alone follows B.

**Cause.** Only the node that takes the order checks it. Release 0.6.0 changes the source and leaves no mark, so `Standby.LastShown` takes A's backup for one of B.
The fix of [standby_goes_back_to_older_backup](standby_goes_back_to_older_backup.md) then holds the standby up, and that of [new_source_in_upgrade_blocks_promotion](new_source_in_upgrade_blocks_promotion.md) refuses both orders.

**In 0.6.1** there was no fix. It was found too late for one to be tried in 0.6.1. Both fixes stay, since their bugs were worse: a standby that went back to an older backup, and a promotion that never ended.
Once the upgrade is complete, `follow --overwrite` is taken. The order to follow A again works through the old node.

**Closed.** [Upgrades now roll only from cluster version 6](../dropping-old-versions.md#raising-it-to-version-6). So no node of 0.6.0 takes an order beside this release.

**Tests.** `TestANodeThatIsUpgradedAloneInTooOldAClusterSaysSoAndCanGoBack`.
