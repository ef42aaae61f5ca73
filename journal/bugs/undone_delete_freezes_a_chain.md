# Undoing a delete freezes a window of a chain

State: fixed

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** After a delete and a `restore --match`, or a rename, the week at the raw cut-off no longer followed its daily sums.

**Cause.** The first rule recorded its final days as left out before they had come back, and nothing takes a record back.

**Fix.** A rule that another feeds passes over a lost instant at which its source has a point again.

**Test.** `TestAChainFollowsAgainOnceItsLeftOutStatisticsAreRestored`.
