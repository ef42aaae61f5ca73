# A prune deleted the files of a damaged backup that the catalogue lacked

State: fixed

**Found by** a model that read the code.

**How it showed.** Two real clusters shared a store. The catalogue that added the second one's latest backup was emptied, and a bit of that backup's image was flipped. The first cluster then dropped the second's earlier backup with `prune --backup`.
That also deleted the slice that only the latest had, so a sound copy of the image no longer mended it.

**Cause.** Strays had a check of their own, which passed over an image that it could not read.

**Fix.** Strays go through the check of the backups that stay, so the prune is refused. `prune --backup` can now name a stray. That always ends the prune generation, since the stray may be on its way into the catalogue.

**Tests.** `TestAPruneSparesTheFilesOfAStrayWithADamagedImage`, and the others in its file.

**Cost.** A damaged stray holds up the prunes of its cluster's files until it is mended or dropped.
