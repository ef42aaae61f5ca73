# A prune deletes the files of a damaged backup that the catalogue lacks

State: open

**Found by** a model that read the code.

**How it showed.** Two real clusters shared a store. The catalogue that added the second one's latest backup was emptied, and a bit of that backup's image was flipped. The first cluster then dropped the second's earlier backup with `prune --backup`.
That also deleted the slice that only the latest had, in both runs. With a sound image, it stayed.

**Cause.** `spareStrays` keeps the files that a stray's images name, and passes over an image that it cannot read. That backup cannot be restored as it is, but now a sound copy of its image no longer mends it.

**Fix.** None was built. Sparing all of that cluster's files would block each prune of them, and no command drops such a stray.

**Tests.** `TestAPruneSparesTheFilesOfAStrayWithADamagedImage` is expected to fail.

**Cost.** None.
