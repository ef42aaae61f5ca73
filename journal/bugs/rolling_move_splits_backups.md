# A rolling move split a cluster's backups

State: fixed
Covers: rolling_move_splits_backups

**Found by** a model that tested release 0.5.0.

**How it showed.** After each rolling restart at new addresses, backups got another name, so `prune --keep 1` left three.

**Cause.** A cluster was taken for a copy when none of its control group's addresses was still in use.

**Fix.** Addresses no longer count. A cluster is known by its ID, its site and its token, which a rolling move keeps. See [the catalogues](../backup-catalogues.md).

**Tests.** `TestACopyElsewhereKeepsItsBackupsApart` and `TestAClusterThatMovesNodeByNodeKeepsItsBackups`.
