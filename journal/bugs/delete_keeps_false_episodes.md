# Deleting a series that has expired points keeps all its episodes

State: fixed

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** Episodes stayed that lay weeks after the last lost point.

**Cause.** The delete took the spared value, and episodes were in doubt up to the next point, which never came.

**Fix.** With no next point, only the end of an episode that began earlier stays.

**Test.** `TestDeletingASeriesLeavesOnlyItsFinalEpisodes`.
