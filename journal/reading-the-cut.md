# Reading the cut while the control leader is paused
Status: current.

## The problem

Every chart starts by reading the cut, so the control leader was the one node whose pause stopped all charts.

## The options

1. *Wait for the next leader.* While a call hangs, the gateway asks the other replicas who leads, and drops the call when
   they name someone else.
2. *Read two replicas' cuts and take the greater.* Wrong: a follower learns that an entry is committed after the writer does.
3. *Drop Raft, and keep the cut as a register that only grows,* with write-back on reads. Rejected on paper: two readers could
   each see a write that the other lacks, and strict serializability needs the cuts to form a chain.
4. *Ask a majority, each of which first applies all that its log holds* (chosen, on top of 1). A committed entry is in one
   of those logs, and the answer is a committed state. The majority is counted among the voters of the most advanced answer,
   and a replica that has not caught up since its start may not answer.

We use 4 only after the leader has been silent for 20 ms, as under writes it has to wait for the followers' fsync.

## The numbers

Six nodes, charts and writes through a live gateway, the control leader paused eight times. The slowest chart of each pause, in ms:

| Writes | Option 1 | With option 4 |
|---|---|---|
| 10 a second | 212, 255, 287, 288, 298, 306, 314, 350 | 25, 26, 28, 29, 30, 30, 32, 34 |
| one writer, back to back | 298, 317, 332, 332, 347, 358, 367, 384 | 24, 25, 27, 28, 28, 29, 34, 359 |

The 359 is the limit of the method: if the leader stops with an entry on its followers that they do not know to be
committed, only its successor can settle it. Under heavy ingest that will be the usual case. Writes wait for the election
either way, up to 385 ms here.

We later thought of removing that limit. If both followers durably hold the same last entry, in its own term, it is as good as committed, and they
could answer with it applied. **That is wrong by itself.** The leader may wake, not yet have read their acknowledgements, confirm its lead by a heartbeat, and give the
next reader the cut before that entry. To prevent it, every read at the leader would have to wait for the end of its log, which under ingest adds an fsync to each
chart. We did not build it.

## Wrong guesses

- The first comparison, with `shardline bench --fault pause:each`, showed no gain: the slowest chart took about 300 ms whichever
  node was paused. We take that to be the client waiting on the paused node as its gateway.
- We expected the whole-cluster simulation to guard this. With the wait removed, which is option 2, 400 seeds passed. So did
  20 seeds of random faults on the control group alone. A test that cuts the leader off just as it commits fails in at
  least 20 of 40 seeds. The real code passes 2,000 seeds of both control tests.

## One cut link

When only the link between a gateway and a leader is cut, nobody deposes the leader, and writes through that gateway failed
for as long as the cut lasted. The black-box check found it. A gateway now pings a silent leader directly and through its
replicas at the same time, and relays its calls if only the second works. In simulation the longest wait is under 700 ms.
