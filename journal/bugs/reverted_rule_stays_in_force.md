# A retention rule that was taken back stayed in force for a minute

State: fixed

**Found by** a model that read the code.

**How it showed.** In the simulator, a rule of a year was set to an hour while no cut could cover the group's entry, and then back to a year. That change succeeded, but a point of a week ago was refused as too old.
It did not show on nine real nodes, in 14 tries that paused the control group for 10 s just after the change.

**Cause.** A leader noted which rules it had logged only once every step had succeeded. After a failure, the log had the short rule while the note had the long one. So nothing was due until the next regular entry, up to a minute later.

**Fix.** The leader forgets its note before it proposes an entry.

**Tests.** `TestARuleThatIsLoggedButNotFinalCanBeTakenBack`.

**Cost.** None.
