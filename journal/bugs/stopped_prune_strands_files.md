# A stopped prune of a cluster's last backup left its files for good

State: fixed
Covers: stopped_prune_strands_files

**Found by** a tester, a model.

**How it showed.** `prune --backup` of a former cluster's last backup was stopped while it deleted. Its repeat said that there was no such backup, and no other prune reached the files.

**Cause.** A prune listed only its own cluster's files, or those of a backup that the catalogue had.

**Fix.** Each prune also deletes the dead objects of clusters that have no backup left. The repeat finds its backup in the catalogue before that cluster's last prune, and goes on.

**Tests.** `TestAStoppedPruneOfAClustersLastBackupStrandsNoFile`, under `remains-left` and `remains-alive`.

**Cost.** One listing for each such cluster.
