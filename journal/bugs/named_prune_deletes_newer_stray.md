# A prune of another cluster's backup took a newer one too

State: fixed
Covers: named_prune_deletes_newer_stray

**Found by** a tester, a model. Release 0.6.0 has it.

**How it showed.** The catalogue of a cluster's newest backup was emptied. Another cluster dropped the older one by name, and so deleted both.

**Cause.** A prune swept all strays of the named backup's cluster. Only that cluster can tell that a catalogue is lost.

**Fix.** A prune spares another cluster's strays, and their files.

**Tests.** `TestAPruneOfAnotherClustersBackupSparesItsNewerStray`, under `prune-others-strays`.

**Cost.** A backup that failed just before it entered the catalogue stays until its own cluster prunes.
