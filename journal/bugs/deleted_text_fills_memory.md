# Deleted text that was never sealed fills the memory

State: fixed

**Found by** a tester of the core, a model.

**How it showed.** Writing 2 MB of text and deleting it, once a second, took nodes of 256 MiB to 338.

**Cause.** Tombstones keep unsealed points for earlier snapshots. Their long strings counted neither there nor in the heads.

**Fix.** They count with the tombstones, so later deletes seal first. The tester's script now peaks at 118 MiB, and no request fails.

**Test.** `TestTheStringsOfDeletedPointsCountWithTheirTombstones`.
