# After an override, a standby lacked points of the backup that it named

State: fixed
Covers: new

**Found by** a tester, a model, which asked what else than a round can change a standby's points.

**How it showed.** A group's heir had missed a round. The standby named that round's backup, and answered without the group's share of it. Later rounds would not have looked there. An heir that had missed the promotion refused writes for good. No release had a standby.

**Cause.** A round compares only where two backups differ, and trusts the groups to have the earlier one.

**Fix.** An override that restarts any group first has the standby forget which backup it shows. It then answers `unavailable` until it has compared all its points. A query that began earlier may still show the loss, as in any cluster.
`standby promote` releases the groups again if it is repeated.

**Tests.** `TestAStandbyRegainsWhatAnOverrideLost` and `TestAnHeirThatMissedThePromotionCanBePromoted`.
