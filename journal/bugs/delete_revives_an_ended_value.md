# A delete brings back a value that had been ended

State: fixed
Covers: delete_revives_text_that_tied, reloaded_value_ends_at_a_made_up_marker

**Found by** a tester of deletes, renames and retention, a model. A tester of the core found the other two in the first fix, which was never released.

**How it showed.** A power had read "Bad" for 200 days. Once the last 100 were deleted, the number from before them held for all of the kept time.

**Cause.** Each kind of a field spares only its last point. The delete took the spared text, and nothing was left of the earlier ones.

**Fix.** The [record of lost spans](../lost-spans.md) says that earlier points were there, and the field spares a stale marker in their place. That comes a nanosecond later if a text shares a lost number's time, and goes if the points are loaded again.

**Test.** `TestAMarkerStandsForALostPointOnlyWhileThatHasLeftNoValue`, `TestALostNumberEndsATextOfItsOwnTime`, `TestNoMarkerEndsLostPointsThatAreStoredAgain`, and the model in `lost_test.go` of the simulation.
