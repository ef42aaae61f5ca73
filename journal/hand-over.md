# A node that is told to stop hands over first

This decision stands.

## The problem

SIGTERM ended a node in about 10 ms, with its leads. Its groups then waited out the 260 ms of silence that a crash needs, at every step of a rolling restart.

## Options

| Option | Outcome |
|---|---|
| Tell the peers that the node is gone, so that they campaign at once | Saves the silence, but not the election, and entries in flight fail |
| Report a stalled disk, which already makes a node give up its leads | No new field. But queries and `status` would take it for a fault |
| **A flag in the pulse, and Raft's own transfer** | Chosen. A peer hands no lead to a node with the flag, and such a node campaigns last |

The node goes on voting until it exits. It waits only for groups that will have a majority without it and the other nodes that are stopping, so a whole cluster stops as quickly as before.
Without the flag, leads came back while the node finished its requests, since it is still the preferred leader: the mutant `stop-is-told` shows that.

Closing an idle connection races with a client's next request, which then cannot tell whether it was carried out. So the node first answers with `Connection: close`, until requests stop or a second has passed.

## Figures

[The record of runs](runs/figures-0.6.0.md#restarts) has them. In the first run of the new build, posts waited up to 8 s before any node had been stopped. The machine waited 379 CPU-seconds for its host in that run, against under 3 in the other two.
We take that for the cause, with the known slowness to catch up, but did not prove it. On four shared cores with 500 posts a second, the slowest post during a stop went from 312 ms to 39.
