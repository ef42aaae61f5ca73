# A delete on a hung store stopped seals

State: fixed
Covers: delete_on_hung_store_stops_seals

**Found by** a model that tested release 0.6.0. A review found the other places.

**How it showed.** One delete of offloaded and unsealed points made live writes fail with 503. Two previews held a recent delete for 29 s.

**Cause.** A delete read the store under its group's turn to seal, and one of the node's two slots for deletes. Side files shared one slot and one loop, and purges one turn. A replacement held the turn to seal while it waited for a transfer.

**Fix.** A delete reads first, keeps the ranks, and then takes its slots and plans again. Side files and purges of offloaded slices have their own turns. A replacement waits without the turn. The `checked` build panics at a read of a store under any `sched.Slots`.

**Tests.** `TestDeletesThatWaitForAStoreHoldUpNoSealAndNoRecentDelete`, `TestSideFilesThatWaitForAStoreHoldUpNoRecentOne` and `TestAPurgeThatWaitsForAStoreHoldsUpNoRecentOne`, each under a mutant. The replacement's wait has no test of its own.

**Cost.** A batch of a delete that reads the store is planned twice.

**What went wrong.** Three mutants at first seemed caught, by seeds on which the tests failed anyway. The check follows one goroutine, and not the turns of `pace`. A transfer of devices still reads the store under a slot that other transfers share.
