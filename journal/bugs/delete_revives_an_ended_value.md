# A delete brings back a value that had been ended

State: fixed
Covers: delete_revives_text_that_tied, reloaded_value_ends_at_a_made_up_marker, longer_retention_revives_ended_value, rename_from_a_time_revives_ended_value

**Found by** a tester of deletes, renames and retention, a model. Other testers found the rest in the first fix, which was never released.

**How it showed.** A power had read "Bad" for 200 days. Once the last 100 were deleted, the number from before them held for all of the kept time.

**Cause.** Each kind of a field spares only its last point. The delete took the spared text, and nothing was left of the earlier ones.

**Fix.** The [record of lost spans](../lost-spans.md) says that earlier points were there, and the field spares a stale marker in their place. That comes a nanosecond later if a text shares a lost number's time. If the points are loaded again, it ends none of their values, unless a delete has left the time of the last [in doubt](rename_to_longer_retention_keeps_ended_value.md).
A rename from some time on takes only the lost points of that time. If the kept time comes to include the lost points, the marker lies at the first that ended the value.

**Test.** `TestAMarkerStandsForALostPointOnlyWhileThatHasLeftNoValue`, `TestALostNumberEndsATextOfItsOwnTime`, `TestLostPointsThatAreStoredAgainHoldOnIfTheirLastIsKnown`, `TestAnEndedValueStaysEndedWhenTheCutOffGoesBack`, `TestARenameFromSomeTimeOnLeavesEarlierLostPointsToEndValues`, and the model in `lost_test.go` of the simulation.
