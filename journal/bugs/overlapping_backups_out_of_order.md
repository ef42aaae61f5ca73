# Overlapping backups were listed out of order

State: fixed
Covers: overlapping_backups_out_of_order

**Found by** a model that tested release 0.6.0.

**How it showed.** A standby stepped back, and a prune kept the earlier snapshot.

**Cause.** The ID was drawn long before the snapshot, and by the clock of whichever node was asked.

**Fix.** It is drawn with the snapshot. A backup that would still be out of order with one that has entered meanwhile begins again. So the IDs are in order for every release that reads them.

**Tests.** `TestTheNewestOfOverlappingBackupsHasTheLatestSnapshot` and `TestABackupEntersBesideAnotherOnlyIfItsPlaceIsCertain`, under `backup-order` and `backup-order-tokens`.

**Cost.** Seldom, a second try, which shares the files of the first.

**What went wrong.** The cut alone does not order two backups, since tokens are read a little after it. Backups that 0.6.0 has made record neither, and keep their order.
