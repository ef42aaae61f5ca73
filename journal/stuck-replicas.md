# A replica that makes no progress
Status: current.

## The problem

A plain backfill stopped a group for good, on 48 machines and in 5 of 33 small runs. Choosing a layer to finish held the state's read lock and called its caller back, which took
the lock again while `Apply` waited to write. The cluster then did nothing about it. Pulses come from another goroutine, so the leader kept its lead for 13 minutes, with `/health` at 200.

## Removing the kind

The state's methods now take data, never functions. There were four callbacks under the lock: the readiness test, the cache of file times, a delete's filter, and the signal that a seal had begun.
A test reads the package's source and fails on a new one.

| Way to catch re-entry and order | Verdict |
|---|---|
| An overlay on `sync.RWMutex`, as the fault script has | Covers every lock, but patches the standard library's source, and cannot name a lock's class |
| `sasha-s/go-deadlock` | Not built. It orders instances, so it sees an inversion only if the same two objects meet both ways |
| Own wrappers, whose class is a type argument | Chosen. One run of each order, on any instances, is enough. Without the tag they are aliases of `sync`'s types |

The wrappers also check the rule that no lock is held across a wait. They found no second inversion in the simulation, and one test that re-entered on purpose.

The tag was first named `invariants`. Pebble has a tag of that name, with which its in-memory file system scribbles on written buffers, and a test of torn logs began to fail. It is now `checked`.

## Noticing

| Sign of being stuck | Why it lost, or won |
|---|---|
| Applied lags Commit for some seconds | That is also what overload looks like |
| One step takes some seconds by the clock | A pause of the process, or a snapshot of a million series, looks the same |
| A counter stands still for 8 looks of a watchdog | Chosen. A paused process makes no looks, and steps that visit every series count each one |

A stuck node gives up all its leads, not only that group's. Its patrol blocks on the wedged state, and its workers keep their cores while they wait for the lock, so its other groups would stop sealing soon after.
Treating it as a whole also needed no new message: pulses report the time as a slow fsync, which 0.3.0 already answers by sending no leads and no reads.

The rule for a stalled disk was not enough for the hand-over. It wants two sound followers, since a stalled disk cannot vote. A wedged state machine can, so it hands over to one.

## Exiting

A restart cures a deadlock, and only harms a node that waits for its disk. A time limit cannot tell them apart, but stacks can. Five dumps, 6 s apart, mean a deadlock if one goroutine waits for a lock
in all of them and none computes or is in a system call in four. With 2 s between dumps the node was gone 14 s after the fault, which a scrape every 15 s can miss altogether.

## Scrapes

Any gauge that takes the state's lock hung the whole of `/metrics`. Skipping stuck replicas would have left the first seconds, and every later gauge. So the node's registry gives each metric 2 s.
The first version timed `Collect`, and still hung on a real node: a gauge's function runs in `Write`.

## Result

The limit was first 3 s. A write is given up after 4 s, and in one run a write failed: Raft had deadlocked, one follower's pulses still got through, and it would not vote until the
watchdog spoke, at 4.1 s. The limit is now 2 s. With the first limit, the history check on 4 nodes of a busy shared machine gave:

| Fault | Requests through other nodes | Failed | Slowest chart | Slowest write | Node back after |
|---|---|---|---|---|---|
| `deadlock` | 7,107 | 0 | 147 ms | 3.6 s | 28 s |
| `deadlock-and-stop` | 3,224 | 0 | 89 ms | 2.7 s | 11 s |
| `raft-deadlock` | 7,679 | 0 | 167 ms | 357 ms | 29 s |

An endless loop that advances no counter is shown and loses its leads, but its node never exits.

Twenty backfills of one turbine's 90 days (`bench --nodes 4 --devices 1 --history 90d --lines oldest --load-only`) all finished, in 104 to 208 s, four of them with checked locks.
The machine's load was 44 to 176 on 32 cores, and no node was ever taken for stuck. The last eight had the limit of 2 s.
