# A routine prune deleted another cluster's only backup

State: fixed
Covers: prune_deletes_others_stray_backup

**Found by** a tester, a model, in the fix of [stopped_prune_strands_files](stopped_prune_strands_files.md). No release had it.

**How it showed.** The catalogue that listed a cluster's only backup was emptied. Another cluster's `prune --keep 7` then deleted all of that backup's files.

**Cause.** Any prune deleted the files of a cluster that had no backup in the catalogue.

**Fix.** Only a prune that names the cluster's dropped backup does. It spares all that any other backup's object names, listed or not.

**Tests.** `TestNoPruneTakesAnotherClustersBackupWhoseCatalogueWasEmptied`, under `remains-strays`.

**Cost.** What a stopped prune has left of another cluster stays until that prune is repeated.
