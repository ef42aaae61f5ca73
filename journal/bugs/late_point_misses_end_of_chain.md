# A late point misses the end of a chain whose middle has expired

State: open

**Found by** the author of [final results](../final-results.md), a model.

**How it showed.** Raw points and daily sums were kept for good, and the hourly sums between them for a short time. A point came later than that, and its day's sum stayed as it was.

**Cause.** The day's window has lost its hourly sums, so it is final. The late hour's sum is too old to store.

**What is left to try.** The next rule could read the raw points where the middle has expired. That is a second way to evaluate a rule, across groups and scopes, and has not been built. To add the late hour alone would need its old sum, which is gone.

**Test.** `TestALatePointReachesTheEndOfAChainWhoseMiddleHasExpired`, which is expected to fail.
