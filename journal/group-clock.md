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

**Cost.** While anything waits, a `Tidy` every 4 s, of about 25 bytes more. A group with steady writes logged those already. One that falls idle logs 16 where it logged one.
The clock loses the time that each tick takes to commit, so with syncs of half a second the floor's 65 s become about 80. A restart of the leader loses up to a step.
