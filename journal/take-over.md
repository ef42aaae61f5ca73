# Take-over in 300 ms, with idle nodes quiet and busy ones calm
Status: current.

## The problem

Three wishes pull apart: notice a failed leader in about 300 ms, use under 1% of a core when idle, and hold no election
on a cluster that is merely overloaded.

## The shape

Followers never tick Raft. Nodes exchange pulses, and a follower campaigns when its leader's node is silent. Raft's own
random election timeout is then never used, which also makes the simulation repeat with no hook in the library.
Survivors notice at the same instant, so they campaign in the layout's order, 25 ms apart.

For a stalled disk we first meant to treat the node as silent. But its heartbeats keep arriving and cancel every
pre-vote. The leader knows its own fsync time and, from the pulses, its followers', so it hands over instead.

From the failure to the next commit, in virtual time, 20 seeds each (`go test -v -run 'TakeOver$' ./internal/cluster/consensus`),
as first measured:

| Failure | Median, ms | Longest, ms |
|---|---|---|
| killed, paused, cut off, mute, stuttering, full disk | 219 to 229 | 267 |
| can send but not receive | 267 | 331 |
| stalled or slow disk | 245 | 280 |

## Idle cost

Six real nodes with 8 or 9 replicas each, on a shared machine, so the rows are not a fair race. The wait is that of a
write to all 16 groups, sent just after each node in turn was paused or killed.

| Pulses | Load average | Idle, % of a core | Wait, ms |
|---|---|---|---|
| Always 75 ms | 135 | 1.4 to 2.1 | 219 to 334 |
| 375 ms when idle | 65 | 0.9; the control leader 1.5 | 212 to 363 |
| 750 ms when idle (chosen) | 22 | 0.5; the control leader 0.8 | 211 to 365 |

We had guessed 0.6% for the first row. A wake-up cost about 56 µs here. Slow pulses cost little waiting, because a request
that looks for a leader rouses the replicas, and they then give the leader 185 ms to answer. The simulation showed the gap in
that: a killed leader refuses calls at once, so no call hung, nobody was roused, and a write took 1.05 s. The router now
probes after one round of refusals.

## Overload

Six nodes on 2 shared cores, with 64 writers and then 400 dashboards a second, so that requests waited up to 20 s.
Elections in 45 s:

| Extra time for a silent peer | Elections |
|---|---|
| Twice this node's own timer lateness, at most 1 s, forgotten a little at every wake-up | 27, 28 |
| Ten times the lateness over 40 ms, at most 2 s, forgotten over 4 s; also for disk stalls | 0, 0 |
| The same, but one late timer can only double the estimate (chosen) | 0, 0 |

The second row would leave a node slow for many seconds after one short pause of its own. Single followers still suspect
their leader now and then, and the pre-vote stops them.

## What else the simulation caught

- A leader that handed over campaigned against its heir, so each hand-over took two elections.
- A stall in the directory sync after deleting a segment did not count as a stalled disk (outage seed 16).
- With one disk stalled, each round of a query lost 335 ms on that node, up to 1 s a chart, in 10 of 500 seeds. The node
  answered pings, but its replica applied nothing and its fetches of slice files never ended. Failing the first wait early
  left 8 of 500; failing both left none.
