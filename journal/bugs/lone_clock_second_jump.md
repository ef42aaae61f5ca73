# A lone clock that had been ahead was followed on its next jump

State: fixed
Covers: lone_clock_second_jump

**Found by** the model that tested the fixes to deletes and backups, in this round.

**How it showed.** A lone node's clock was a year ahead, was set right, and jumped ahead again. All live points went.

**Cause.** The steady clock of k7_lone_clock_jumps never fell.

**Fix.** It falls when the cut-offs have come back.

**Tests.** `TestALoneClockThatWasAheadBeforeIsNotFollowedAgain`, under the mutant `lone-clock-again`. It replaces a test of this round which wanted a clock that was right, far behind and right again to be followed. The node sees the same in both cases, and we chose the points.

**Cost.** After such a clock, a lone node expires late: see [lone_expiry_late_after_outage](lone_expiry_late_after_outage.md).
