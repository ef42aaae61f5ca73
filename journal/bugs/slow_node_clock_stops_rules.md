# One node's slow clock stops rules or their pages

State: open

**Found by** a tester of the core, a model, as a lead: statistics were stale and an alert was missing while one node's clock was 20 years behind.

**How it shows.** The simulation gives two cases. The tester's run, which also killed and paused nodes, was not traced to either.

| How it shows | Cause | Test, which is expected to fail |
|---|---|---|
| The slow node leads a group. The cluster lists its alerts, but Alertmanager takes them as resolved | A post ends an open alert 24 hours after the leader's own clock | `TestALeaderWhoseClockIsBehindResolvesNoAlert` |
| Another replica of the group is down. No new window is stored and no alert opens, whichever node leads. The rules may still be listed as `ok` | Rules go by the time that most of the group's clocks have reached, which is then the slow one's | `TestRulesGoOnWithOneNodeDownAndOneClockBehind` |

A wrong guess: the leader's clock was thought to stall statistics by itself. With all replicas up, they were stored on time.

**Why it is open.** No fix has been tried yet. In the second case, the group cannot tell which of two clocks is right without more to go by.
