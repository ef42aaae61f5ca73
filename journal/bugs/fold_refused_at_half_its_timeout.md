# A grouped aggregate with slow selectors was refused though it would fit

State: fixed
Covers: fold_refused_at_half_its_timeout (a regression of this round, never released)

**Found by** the model that tested the fixes to queries.

**How it showed.** 9 of 9 requests got 422 at half their timeout.

**Cause.** A fold matches for its quote and again for its work, so the quote's whole scan was counted twice. But a group without a match is not asked again.

**Fix.** Only the time on groups with a match is counted twice.

**Tests.** `TestAFoldIsNotRefusedForAScanThatItNeedNotRepeat` failed without the fix.

**Cost.** None.
