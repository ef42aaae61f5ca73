# A query across a reign could count points twice, or miss them

State: fixed

**Found by** a model that read the code of reigns as a sceptic, before their release.

**How it showed.** Two replicas, one from before a reign and one from after it, gave the same point as a run and as an unsealed point.

**Cause.** A seal counts from its job on, so a snapshot is divided by seals that no cut covers yet. A query names that division by an index, which the heir has passed whether or not it has the seal.

**Fix.** A replica refuses a layout that rests on an uncovered entry from before its reign, and names its own by an index that the former history never reaches.

**Test.** `TestALayoutHoldsOnlyInItsOwnHistory`.
