# `admin offload` failed if the store's ledger moved on meanwhile

State: fixed

**Found by** a model that ran the simulated fault tests on new seeds: 20013, 20017 and 20030 of `TestSlicesThatComeBackAtOnceKeepTheirCopies`.

**How it showed.** A change that named a store in use failed with "the store's catalogue has changed meanwhile". Nothing was lost.

**Cause.** The change reads the ledger, probes all nodes, and then adds its entry. The cluster adds entries of its own when it renews its claim.

**Fix.** The change is planned again, with all its checks, up to five times.

**Test.** `TestAChangeOfOffloadingOutlastsAnotherEntryInTheLedger`, seen to fail.

**Cost.** None.
