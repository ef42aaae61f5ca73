# A lone clock that had been a little ahead was followed on its next jump

State: fixed
Covers: lone_clock_falls_a_round_late, and new (a gap in the fixes of lone_clock_second_jump)

**Found by** The tester of the last fixes to connections, clocks and import..

**How it showed.** Under a rule of 60 s, a node started 28 s ahead, was set right, and then jumped a year. 164 of 200 live points went.

**Cause.** The steady clock fell only when a cut-off had come back, which so small an error does not cause. After a large error it fell a round late, so a jump within that minute took all live points.

**Fix.** It follows every step back of a clock that is set.

**Tests.** `TestALoneClockThatWasALittleAheadIsNotFollowedAgain` failed without the fix.

**Cost.** After a step back that was itself wrong and is undone, a lone node expires late by that step. See [lone_expiry_late_after_outage](lone_expiry_late_after_outage.md).

**What went wrong.** Two earlier fixes each widened the condition for falling. It needed none.
