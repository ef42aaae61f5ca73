# Checking histories from outside
Status: current.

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

## Long series

Boards are small, so no run of theirs has a tier, and every read came from the page cache. Tiers, holes, refreshes, retention
and restores had each been tested, but not on one series at once.

| Option | Verdict |
|---|---|
| Make some boards long | Not built: each chart is followed by a raw read, which would put 800,000 points in the record |
| Let several clients change the long device | Not built: small sheets already race deletes against writes |
| One writer, a plain model, and verdicts in the record | Chosen. The states form a sequence, so a read must equal one of those that were current while it ran |

A late copy of an unanswered write may undo a delete, as the promise allows. So the writer waits 15 s after any failure before it takes points away.
A retention rule's cut-off moves with the clock, so it is put in a silence of four hours.

`fadvise` leaves mapped pages alone, so `--cold` first pages them out with `process_madvise`. One run had 17,539 reads that missed the cache.

A build with a wrong bound in its sieves (`sieve-guess`) passed a run of a minute, and we feared that no tier was in use. A build with
coverage showed that every function of the sieve's search had run. A bound that is slightly wrong seldom changes a pick, so that stays
the job of `stitch`'s tests.

## What it found in 0.3.0

| Finding | By | Fix |
|---|---|---|
| One `lttb-time` chart ended both nodes that tried it. A prefetch did arithmetic on an edge that was a time, and so asked for a negative leaf. The sieves' tests had no bucket large enough for a pyramid. | `--long`, after about 3,000 charts | It looks only at ranks. `TestSievesBesideAPyramid` has such buckets |
| For 3 s after a split had healed, a gateway refused 20 writes a second as an overload. Writes that hung across the cut had counted as queueing. | `split` | The router tells the door when a group's majority is down, and late writes give up their places |
| The control group never had a leader again. One replica's disk knew only removed nodes, another had restarted, and only a leader sent reminders. | `TestDeletes`, 1 seed of 1,500 | Replicas with no leader remind each other |
| A delete with a blank `--end` took all time. | By hand | It is refused |
| A burst that the cluster stores in 1 s lost 46 writes of 500 to 503. | 0.2.0's test of its write gate, which had been dropped with that gate | A write that is let into the queue stays there until a flood is evident |

No run found a wrong chart or a lost point.

For the split we first dropped a write's wait when it ended, if there had been an outage meanwhile. That was too late: while the writes hung
they kept their places, and in the simulation about two seeds in five still had refusals.

That old test also wanted no refusal in a stall of 700 ms at half load, and nine in ten refusals of a flood to come on arrival. The door now outlasts
400 ms, and refuses about four in ten after a wait of up to 0.7 s.

| Tried, to meet the old test | Result |
|---|---|
| A timeout of 8 to 12 s in place of 5 | 34 to 52 writes of the stall still refused |
| Never refuse a write that is in the queue | 21 still refused, and in a simulated flood answers took 4 s and some refusals 3 s |
| Refuse none until the oldest has waited 0.9 s | None refused in the stall, but the same slow refusals in a flood |

## How it works in 0.7.0

### The soak, and the large tests

Some faults show only after hours of heavy use. `soak` runs five nodes with windows of 10 minutes, and repeats one round of work. For 4 minutes, three runs of `bench` backfill and then open dashboards beside live writes.
Backups are made, verified and pruned all the while, and the load above adds deletes and seals. The round ends by deleting every point, so the next one starts alike.

No request may fail or hang, and every checked answer must be exact. Each node's heap, resident memory, goroutines, descriptors, mappings and files are read every 2 s. A leak lifts their lowest values,
so those of the run's last third may be only a tenth, and a small margin, above those of its second third.

| Test | Looks for | Runs |
|---|---|---|
| `TestLargeAKilledNodeStartsAgainAfterAFlood` | A restarted node that ends by itself | `flood-and-kill`, up to 20 times |
| `TestLargeGrowthSettles` | Growth that fails requests or does not settle | `grow`, up to 10 times |
| `TestLargeOverloadsHoldUpNoBystander` | A bystander that waits or is refused, and late refusals | `slow-readers` and `write-flood`, up to 10 times |
| `TestLargeOverloadsCauseNoElection` | An election with no failed node | `crowd` and `slow-readers`, up to 20 times |
| `TestLargeSoakPasses` | A failed request or a leak | The soak, for two hours on 8 cores |
| `TestLargeLongDashboardsAreAnswered` | Refusals of 70 dashboards a second, each 200 series by 90 days | `bench`, on 23 billion points |
| `TestLargeSteadyIngestIsStored` | Refusals of 3 million points a second from 2.4 million devices | `bench`, on 8 nodes of 4 GiB |
