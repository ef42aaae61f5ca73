# A lone node's clock that jumped ahead expired live points

State: partly fixed
Covers: K7 (the clock)

**Found by** the simulation, whose ledger was then loosened to allow it.

**How it showed.** Under a retention rule, a cluster of one node lost its live points for good when its clock was set a year ahead.

**Cause.** Expiry goes by a majority of a group's clocks, and one clock is its own majority.

**Fix.** A group with one voter asks the monotonic clock too. Its time for expiry gains at most 1% on the time that has really passed, and the log warns while the wall clock is further ahead.
The limit is on the time and not on a rule's cut-off, or lengthening a rule during the jump would expire everything. A start with a clock that is not yet set begins at the time that the log had reached.

**Tests.** `TestALoneClockThatJumpsAheadExpiresNothing` and `TestALoneNodeThatStartsBeforeItsClockIsSetGoesOnExpiring`, which fail under the mutants `lone-clock` and `unset-clock`.

**Cost.** If the jump was right, as after a laptop's sleep, points stay that much longer until the node is restarted.

## Still open

A lone node that *starts* with its clock ahead believes it. `TestALoneNodeThatStartsWithItsClockAheadExpiresNothing` shows that.

The node has the same disk and reads the same clock whether it was off for a year or its clock is a year wrong, and the monotonic clock begins anew. The first case must expire the points and the second must not,
so no rule gets both right. It could stop expiring after every long outage until an operator agrees, which would trade this for disks that fill unattended. We did not build that. Three machines avoid the question.
