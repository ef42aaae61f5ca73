# A recall from a hung store held up a node's repairs

State: fixed

**Found by** a model that ran `TestARecallThatWaitsForAStoreHoldsUpNoRemoval` on new seeds: 30153.

**How it showed.** With `--off` pending and the store hung, a drained node still had one recent slice after a minute.

**Cause.** Recalls and repairs took turns at one gate, which starts with one place. A recall kept it while it waited for the store, so that node copied no slice from its peers either.

**Fix.** Recalls have a gate of their own.

**Tests.** `TestARecallThatWaitsForAStoreHoldsUpNoRepair` and that seed, both seen to fail.

**Cost.** A node that recalls and repairs at once may give them more than half of its disk and link.
