# A lone node's clock that jumped ahead expired live points

State: fixed
Covers: K7 (the clock)

**Found by** the simulation, whose ledger was then loosened to allow it.

**How it showed.** Under a retention rule, a cluster of one node lost its live points for good when its clock was set a year ahead.

**Cause.** Expiry goes by a majority of a group's clocks, and one clock is its own majority.

**Fix.** A group with one voter asks the monotonic clock too. Its time for expiry gains at most 1% on the time that has really passed, and the log warns while the wall clock is further ahead.
The limit is on the time and not on a rule's cut-off, or lengthening a rule during the jump would expire everything. A start with a clock that is not yet set begins at the time that the log had reached.

**Tests.** `TestALoneClockThatJumpsAheadExpiresNothing` and `TestALoneNodeThatStartsBeforeItsClockIsSetGoesOnExpiring`, which fail under the mutants `lone-clock` and `unset-clock`.

**Cost.** If the jump was right, as after a laptop's sleep, points stay that much longer.

## A clock that is ahead at the start

The monotonic clock begins anew with each process, so the first fix believed any clock at a start. A node has the same disk and reads the same clock whether it was off for a year or its clock is a year wrong, and no rule gets both right. We keep the points.

A start believes the clock only if it is within 1% of the shortest rule's time, or two minutes, of the time that the log had reached. Otherwise it goes on from the log's time, to which it adds what the machine's uptime proves. It takes no part of a longer gap, or a loop of restarts would take it all.
So a clock that is wrong by less than that still expires points that much early.

`TestALoneNodeThatStartsWithItsClockAheadExpiresNothing` failed without this. The cost is [lone_expiry_late_after_outage](lone_expiry_late_after_outage.md).

The gain of 1% has the same bound. A tester, a model, saw that it crept towards any jump, and so would take all points once the node had run for a hundred times the rule's time. `TestALoneNodeDoesNotCreepTowardsAClockThatJumped` failed without the bound.

**Wrong guess.** We first left this open, for fear of disks that fill unattended. But a node takes no writes while it is off, so it holds no more than one that had run all the time.
