# After going back to 0.6.0, a note of 0.6.1 keeps promotions from ending

State: fixed

**Found by** a tester, a model.

**How it showed.** A held standby was promoted while its store was away, and all nodes went back to 0.6.0 within 30 s. Later it followed again, and that promotion did not end. It took writes, and lost nothing.

**Cause.** That of [old_leader_never_ends_promotion](old_leader_never_ends_promotion.md). The topology notes what a promotion left behind, and only an upgraded node takes the note away. By the code, the same holds for the mark that an override of a standby leaves until its next round.

**In 0.6.1** there was no fix. Without the note, such a promotion would exit with 0. Without the mark, the standby could go back to an earlier backup. Neither a promotion nor an override can wait for an upgrade, as [a new source](new_source_in_upgrade_blocks_promotion.md) does.

**Closed.** [Upgrades now roll only from cluster version 6](../dropping-old-versions.md#raising-it-to-version-6). So a cluster that this release has promoted cannot go back to 0.6.0. A note from before is dropped as the version rises.

**Tests.** `TestTheRiseFromVersion5MendsWhatTheOlderReleaseLeft` and `TestAStandbyThatWasStoppedAsAWholeGoesOn`.
