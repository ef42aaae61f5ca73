# Moving to a copy of the offload store lost the objects that the copy lacked

State: fixed
Covers: new

**Found by** the tester of offloading, who asked what tells one store from another.

**How it showed.** An operator copies the store to its new place, and then gives that to `admin offload --to`. Nothing moved, and `--wait` returned at once. Discarding the old store then lost every slice that had been uploaded since the copy.

**Cause.** A store is known by the ID in its ledger, which a copy has too. Uploads add no entry there, so the copy looked up to date, and only the URL changed.

**Fix.** A trial object tells another name for the store from a copy. A copy gets a new ID, so all objects move to it. If the original cannot be read, the copy stands in only with `--take-over`, and is listed at once.

**Not covered.** A copy under the store's own URL, as when the nodes are given another S3 server, still passes for it until a listing misses objects. The manual says how to change servers.

**Tests.** `TestMovingToACopyOfTheStoreBringsWhatTheCopyLacks` and `TestACopyStandsInForALostStoreOnlyByOrderAndShowsWhatItLacks`.
