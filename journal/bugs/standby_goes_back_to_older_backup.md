# A standby went back to an earlier backup

State: fixed
Covers: standby_goes_back_to_older_backup

**Found by** a model that tested release 0.6.0.

**How it showed.** Once its backup left the catalogue, it erased points, brought deleted ones back and admitted a revoked token.

**Cause.** It took the newest that was listed, and never compared that with the one shown.

**Fix.** The topology keeps the place of the last backup shown, also through an override. Earlier ones are passed over, and `status` says so. `follow --overwrite` is the way back.

**Tests.** `TestAStandbyGoesBackOnlyWhenItIsToldTo` and `TestAStandbyGoesBySnapshotsAndNotByClocks`, under `standby-forward` and `standby-snapshots`.

**Cost.** A field in the topology, and one in a backup. Release 0.6.0 ignores both.

**What went wrong.** Comparing IDs alone would hold a standby up for as long as a clock had been ahead, once that backup was dropped.
