# A restored episode of silence outlasts its deleted points

State: open

**Found by** the author of the comparison of stored results, a model.

**How it showed.** Points were deleted, and their episode of `silent_for` went with them. A restore of the episode alone brought it back for good. The same goes for a delete just before a backup, or while the rule is deleted.

**Cause.** Such episodes are not compared with their points, since nobody knows the outages of the past.

**What is left to try.** A comparison that only erases. The backlog has no such kind of work, and an ordinary one would store false episodes for outages that its group has not seen. It must also leave out the episodes of earlier definitions, which nothing could work out again.

**Test.** `TestARestoredSilenceGoesWithItsDeletedPoints`, which is expected to fail.
