# A full offload store was never freed

State: fixed
Covers: full_offload_store_is_never_freed

**Found by** a model that tested release 0.6.0.

**How it showed.** Once the store's file system was full, expired objects stayed for good.

**Cause.** Nothing is deleted before the ledger has a new entry, which needs space.

**Fix.** A full store gets blank entries. Since those renew no token, a cluster answers another's blank entry, and then waits out the delay again. The status says so if even those are refused, or after 128 in a row.

**Tests.** `TestAFullOffloadStoreIsFreedUnlessACopyOfTheClusterSpeaks`, under `offload-blank` and `offload-foreign-blank`.

**Cost.** None.
