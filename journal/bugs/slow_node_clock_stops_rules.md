# One node's slow clock stops rules or their pages

State: fixed

**Found by** a tester of the core, a model, as a lead: statistics were stale and an alert was missing while one node's clock was 20 years behind.

**How it shows.** The simulation gives two cases. The tester's run, which also killed and paused nodes, was not traced to either.

| How it shows | Cause | Test |
|---|---|---|
| The slow node leads a group. The cluster lists its alerts, but Alertmanager takes them as resolved | A post ends an open alert 24 hours after the leader's own clock | `TestALeaderWhoseClockIsBehindResolvesNoAlert` |
| Another replica of the group is down. No new window is stored and no alert opens, whichever node leads. The rules may still be listed as `ok` | Rules go by the time that most of the group's clocks have reached, which is then the slow one's | `TestRulesGoOnWithOneNodeDownAndOneClockBehind` |

A wrong guess: the leader's clock was thought to stall statistics by itself. With all replicas up, they were stored on time.

**Fix.** Posts go by the group's time if that is later than the leader's. Of two clocks that differ, rules take the one that is nearer to the last logged time, plus what the monotonic clock has counted since.
That time has passed, so it never favours a clock that is ahead. A group that gets its first rule while it has only those two clocks has nothing to go by, and takes the slow one.
