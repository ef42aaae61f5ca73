# After a restore, a replayed point erases the episodes of a silence

State: fixed

**Found by** a model that read the code, and then in the simulation.

**How it showed.** A device had been silent for two minutes, and its episode was in the backup. After a restore or a promotion, its sender repeated the point that had ended the silence, and the episode went. A late point or a delete near it did the same.

**Cause.** A restored group counts all time since the rule was applied as an outage, so that it pages for no silence that it did not watch. The changed time was evaluated again, and no gap in it was long enough.

**Fix.** In a group's first outage, a gap that is long enough counts if it meets a stored episode.

**Not chosen.** The same for every outage would keep an episode after late points had left only a real outage of it.

**Test.** `TestARestoredSilenceOutlastsAChangeOfItsPoints`.
