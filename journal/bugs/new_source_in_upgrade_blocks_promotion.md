# After a change of source during an upgrade, no promotion ended

State: fixed
Covers: new_source_in_upgrade_blocks_promotion

**Found by** a tester, a model.

**How it showed.** A standby with one upgraded node was given another source through that node. From then on no promotion ended while a node of 0.6.0 led group 0.

**Cause.** That of [old_leader_never_ends_promotion](old_leader_never_ends_promotion.md). The order left a mark in the topology, which only an upgraded leader took away.

**Fix.** Until the upgrade is complete, any upgraded node ends a promotion that has stood at its last step for 5 s, whatever field is in the way. It also takes the mark away once a round has ended.
That left the case in which all nodes go back to 0.6.0 before the round ends. So an order that needs the mark, for another source or an earlier backup, is refused until the upgrade is complete.
Leaving the mark out lost: the standby would take the former source's backup for one of the new.

**Tests.** `TestAnyUpgradedNodeEndsAPromotionThatItsLeaderCannot`, under `promotion-stand-in`, and `TestANewSourceDuringAnUpgradeLeavesNoFieldThatTheLastReleaseLacks`, under `new-source-in-upgrade`.

**Cost.** Such an order waits for the upgrade, and a promotion that another node ends takes 5 s longer. A node of 0.6.0 [still takes the order](old_node_gives_standby_a_source.md). An override [still leaves the mark](left_behind_note_blocks_old_promotion.md).
