# Points expire before their statistics in a chain, in a move and on a standby

State: fixed
Covers: partial_window_passes_for_whole, known_a1_held_points_expire_elsewhere, move_stores_partial_windows

**Found by** testers, which were models, on real nodes of release 0.7.0.

**How it showed.** Under hourly statistics that were kept for 90 days, only that many of 200 days got their daily one, and the raw points expired. An hour's total was 29 for 60. A move stored the count 3 for 6.

**Cause.** Only a group's own marks held expiry back, and a new series began at its retention's cut-off. Statistics that were refused as too old passed for stored.

**Fix.** Before each expiry a leader asks what the feeding rules have yet to store, and logs that time. A series that a rule feeds to another begins with no cut-off. What is refused all the same counts as lost.
[Transfers](transfer_expires_before_statistics.md) and [standbys](standby_expires_before_statistics.md) follow their source's cut-offs.

**Test.** `TestStatisticsWaitForTheNextRuleOfTheirChain`, `TestANewChainTakesHistoryThatIsOlderThanItsRetention` and `TestResultsAreFinalOrFollowTheirPoints`.
