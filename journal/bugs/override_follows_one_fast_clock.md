# An override or a disk error let one fast clock expire live points

State: fixed
Covers: override_follows_one_fast_clock, lone_clock_followed_after_disk_error, override_follows_fast_clock, lone_clock_after_full_disk

**Found by** two models that tested in the second session, on real processes.

**How it showed.** One node's clock was a year ahead, and the majority kept it in check. It became the heir of an override, and all 6,400 live points went. So they did when a lone node with such a clock reopened after a disk error.

**Cause.** A sole voter's steady clock began at the wall clock's time, and each of the two begins one.

**Fix.** It begins at the time that the log had reached: see [k7_lone_clock_jumps](k7_lone_clock_jumps.md). An override also begins it anew in a process that had been alone before, where it could be ahead from then.

**Tests.** `TestAnHeirWithAFastClockExpiresNothing`. A reopening is a restart to the simulation, which `TestALoneNodeThatStartsWithItsClockAheadExpiresNothing` covers.

**Cost.** An heir expires late by the length of a long outage, until its groups have other voters.
