# Checking histories from outside

The simulation runs the protocol code but not the sockets, disks, HTTP layer or start-up. `check/` covers those. It was
written from the promises and the manual, not from the system's code. It shares the reference sampler, which was first
read against the definitions, and the Arrow codec.

## Knowing what a snapshot holds

A chart shows few of its snapshot's points, so it cannot be checked alone.

| Option | Verdict |
|---|---|
| Search for a set of writes that gives this chart | Not built: exponential in the writes in flight, and one run left 1,255 unanswered for good. |
| Bound `raw_points` by the writes acknowledged and sent | Kept for when the snapshot cannot be read again: 1 of 13,634 on separate machines. |
| Read the raw points at the chart's token, through another node | Chosen. The raw read is put in order, and the chart must follow from it. |

Raw reads grow with the data, so series come in boards of 12 that get live points for 4 s. No request spans two boards,
and linearizability composes, so each is judged alone. The cost: the check never sends one query over two boards.

## Porcupine or a graph

Porcupine searches orders, and an unanswered write stays open to the end of the history. Here a time is written once and
each value names its writer, so every answer gives edges, and a cycle is the only way to fail. The graph is used, and
Porcupine checks the graph: on 5,000 random histories of 9 requests, of which 3,112 have an order, they agree on all.
Porcupine was not tried on a full record. Reading and judging 77,494 requests takes about a minute.

## Cutting links without root

Nodes advertise a relay's port. To cut one direction the relay must know who dialled.

1. Reading `/proc/net/tcp` for each connection took 2.1 s, beside another test's 80,000 sockets. No cluster formed.
2. `sock_diag`, then a scan of the nodes' descriptors for each connection. Single faults passed, but after two or
   three nodes were down the cluster did not recover within 90 s, in 4 runs of 5. Two runs stalled in the same second, so
   the first guess was the machine. That was wrong: it happened again in a network namespace of its own. The surviving
   nodes were opening about 3,000 connections a second, and timeouts caused more dials.
3. The relay now looks only during a cut, one scan serves many connections, and a dead node's port refuses. The stall
   went away. The storm was real all the same, and the transport now limits its dials.

## What it found

| Finding | Fix |
|---|---|
| A starting node answered `unavailable` with no `unreachable` list. | "Name the unreachable ranges on a node that is starting" |
| With one link cut, writes failed between its two ends: 16 in 6 s. Gateways only ever dialled the leader. | "Go round a cut link to a leader, and remind silent nodes of the topology" |
| The storm of dials | "Limit dials to a node, and share the search for a missing leader" |

It found no wrong chart or broken order in an unchanged build, and no lost point within the promised faults.

One run went past them: it flipped a bit in every slice file of four nodes of eight within 16 s, waiting for `/ready`
each time. Some files lost all three copies. Reads of them failed with explicit errors, and none gave a wrong answer. But
two minutes later every `/ready` was 200 and `status` said that everything had all its copies, while the nodes were
logging that they could not restore those files.

Without fsync, the expected finding was lost points. Instead a power loss emptied every log, and the cluster rightly
refused to serve at all. With one `sync` just after it was created, it came back and had lost them.

## What it does not show

- Few probes test `unreachable`, because most failures lose a whole group or the control group and list everything.
  `query`'s `TestUnreachableRangesAreExact` is the sharper test.
- A failed fsync, and `admin override`, are left to `consensus` and `server`.
- The load is light: it is no test of overload or of the latency targets.
