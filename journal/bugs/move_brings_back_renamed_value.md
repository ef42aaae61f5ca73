# A move brings back a value that a rename took

State: fixed

**Found by** a tester of deletes, renames and retention, a model.

**How it showed.** A field was renamed while its devices moved. Some ratings then held under both names, for good.

**Cause.** A taker learned of losses only from tombstones, and a rename clears a spared value without one.

**Fix.** A giver reports an erasure up to the purge time for any series whose logged value has changed since the last pass, and sends what is left again. An older taker understands that too.

**Test.** `TestAMoveLearnsOfAValueThatARenameTook`.
