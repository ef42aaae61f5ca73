# A stopped prune of a cluster's last backup left its files for good

State: fixed
Covers: stopped_prune_strands_files

**Found by** a tester, a model.

**How it showed.** `prune --backup` of a former cluster's last backup was stopped while it deleted. Its repeat said that there was no such backup, and no other prune reached the files.

**Cause.** A prune listed only its own cluster's files, or those of a backup that the catalogue had.

**Fix.** The repeat finds its backup in the catalogue before that cluster's last prune, and goes on. Having any prune do so [destroyed a backup](prune_deletes_others_stray_backup.md).

**Tests.** `TestAStoppedPruneOfAClustersLastBackupStrandsNoFile`, under `remains-left` and `remains-alive`.

**Cost.** A prune that names no listed backup reads one earlier catalogue for each cluster.
