# A long rule kept a lone node's steady clock ahead

State: fixed
Covers: new (a gap in the fix of lone_clock_second_jump)

**Found by** The tester of the fixes to limits..

**How it showed.** A lone clock was a year ahead, was set right, and jumped again. Beside a rule of five years, all 1,000 live points of the 30-day rule went.

**Cause.** The steady clock fell only once every rule's cut-off had come back. A cut-off comes back only if the clock fell by half of its rule's time.

**Fix.** It falls once any has.

**Tests.** `TestALongRuleDoesNotKeepALoneClockAhead` failed without the fix.

**Cost.** None.

**What went wrong.** The first fix was tested with one rule.
