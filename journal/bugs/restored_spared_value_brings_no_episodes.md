# A restored spared value brought no episodes back

State: fixed

**Found by** a tester of rules, a model.

**How it showed.** A limit whose last point had expired was deleted by mistake, and its episodes went. `restore --match` brought its value back, but none of the episodes. The rule said `ok`.

**Cause.** Only points marked a watch.

**Fix.** A spared value that comes from elsewhere, or is erased, marks its time for each condition that reads it, and the time for which it holds follows as it does for a point.

**Test.** `TestEpisodesComeBackWithARestoredSparedValue`.
