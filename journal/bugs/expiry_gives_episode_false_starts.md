# Expiry gives an episode false starts

State: fixed

**Found by** testers, which were models, on real nodes of release 0.7.0.

**How it showed.** One episode of four hours had three starts, and its open alert's `since` moved with each late point.

**Cause.** The search for a start stopped at the spared value, and missing results in final time were filled in.

**Fix.** A condition that seems to begin in a lost span takes its start from the stored episodes. Where the spared value is gone too, stored episodes stay up to the next point.

**Test.** `TestAnEpisodeKeepsItsStartWhenThatHasExpired`, `TestEpisodesInDoubtAreKeptAndOnlyContinued` and `TestEpisodesStayFinalWhenTheirAlertReadsAnotherField`.
