# Waits are counted by a clock in the group's log

**Problem.** A group waits before it forgets an old snapshot. That wait was counted in memory, first by the leader and then by every replica. So [one node](bugs/restarting_node_stops_all_writes.md), and then [all in turn](bugs/nodes_restarting_in_turn_stop_writes.md), could keep it from ending, and writes stopped.

**Rule.** A wait that must end is in the replicated state, and the leader logs the time that it has seen pass.

| Option | Verdict |
|---|---|
| Every replica counts in memory | Built first. It fails when none stays up for the whole wait |
| A replica that starts asks its peers | Does nothing for a lone node that crashes, or for repeated power cuts |
| Wall-clock times in the log | A clock that jumps ahead would end every export at once |
| The leader logs the time since it applied the last such entry | Chosen. It needs only monotonic clocks, and can be slow but never fast |

A renewal's wait begins at the next tick, since the clock is up to a step behind when it is applied. A tick counts two steps at most, so an outage ages no lease.

**The other waits.**

| Wait | What a new leader did | Now |
|---|---|---|
| Two days before a dead object goes | Began again, so with a restart each day none ever went | [Logged](bugs/dead_objects_stay_while_leaders_change.md), and on this clock |
| 30 s before a silent node is given up | Began again | [Logged](bugs/dead_node_stays_while_leaders_change.md) in the control group |
| A restarted node's, for older jobs | Nothing, but the wait was long | [Removed](bugs/repair_gives_way_while_unready.md) |
| Rests after merges, purges, moves, audits and copies of the state | Does the work sooner | Unchanged |
| Quiet before a merge, and a head's ten minutes | Each replica remembers its own, and size or pressure ends them too | Unchanged |
| 15 s before a leader asks after the steps of a replacement that it did not begin | Began again | [Not waited](bugs/orphaned_step_waits_anew_with_each_leader.md) for a step that is older by this clock |
| 15 minutes for an awaited node | Each control voter counts | Unchanged. It restarts only if all five do |
| Steady sizes before devices move for their bytes; an empty or unreachable former store before it is forgotten | Begins again | Unchanged. The work is optional, and nothing piles up meanwhile |

**Cost.** While anything waits, a `Tidy` every 4 s, of about 25 bytes more. A group with steady writes logged those already. One that falls idle logs 16 where it logged one.
The clock loses the time that each tick takes to commit, so with syncs of half a second the floor's 65 s become about 80. A restart of the leader loses up to a step.
