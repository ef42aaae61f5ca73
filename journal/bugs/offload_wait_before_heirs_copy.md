# `offload --wait` gave up a store that an heir still needed

State: fixed
Covers: new

**Found by** the tester of offloading, who held the promise of `--wait` against the rules for deleting an object.

**How it showed.** `--off --wait`, or `--to` another store, returned, and the old store was discarded. A group that lost its majority in the next seconds, and whose heir had an old disk, then looked for all its history in that store.

**Cause.** The cluster deletes an object only once the copy for an heir covers the move. `--wait` did not wait for that copy.

**Fix.** While a store is being left, a group counts as having an old copy until its moves would outlast an override, and stores its state at once.

**Test.** `TestAStoreThatWasLeftIsNotNeededByAnHeir`.
