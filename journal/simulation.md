# A deterministic simulation of real nodes
Status: current.

## The problem

Bugs in replication need several faults within milliseconds. The ones we found showed in 1 to 4 runs of 20,000. That is
only useful if a run is cheap and can be repeated exactly.

## The options

These were weighed by argument; only the last was built.

- *Pure state machines*, with messages in and work out. Exact, but seals, queries and repairs are long sequences of calls,
  and would have to be written as callbacks.
- *`testing/synctest`* gives virtual time to ordinary goroutines, but not their order, so a seed would not repeat.
- *Coroutines behind a small interface* (chosen). Code starts goroutines with `Go` and blocks only in `Wait`. The simulator
  runs one at a time with `iter.Pull`, and after each step polls the channels that the same process waits on. The product
  keeps plain channels, contexts and mutexes.

We expected to hunt stray map orders for a long time. The first run of whole nodes repeated exactly.

Pebble's crashable `MemFS` was the obvious disk, but we wanted syncs that take virtual time, stalls, torn sectors and
damage, all drawn from the seed in a fixed order. Our own is 380 lines.

A seed of whole nodes is about 40 virtual seconds and 40,000 steps, and takes 0.2 to 0.3 s of a core.

## What it cannot see

A goroutine yields only in `Wait`, so data races are left to the race detector. Code takes no virtual time, so overload is
measured on real processes. HTTP, TLS and the socket transport are outside it.

## What it found

Consensus alone is in [restart-rule.md](restart-rule.md), and waits under one failure in [take-over.md](take-over.md).
Whole clusters gave no wrong answer in any run. They lost a file in one way, and got stuck in three:

| Seeds | What happened | Outcome |
|---|---|---|
| 9741 | A leader that woke from a pause told a node with an empty disk that it lacked no file. The node was then ready, the next disk was replaced, and a slice with two copies was gone. | A starting node's inventory takes a read barrier. By argument, it also waits for jobs that began before its start. |
| 706, 1308 | A founder's empty disk knew only nodes that had since been removed, and never learned of the others. | The control leader sends the topology to silent members. |
| The override script, seeds 1 and 3 | The override skipped a group whose leader had not yet noticed that its majority was gone. | It counts the leader's remaining voters. |
| 887, 1007, 1661 | A one-node cluster admitted a node, lost the answer and restarted. It then waited for the joiner, which waited for it. | The simulated joiner was wrong: a real one takes its ID from any node. If it never comes, the cluster needs an override. |

Three other failures were the harness's. It began to time recovery while a stutter or a restart was still under way. It did
not allow a one-node cluster to expire points by its own wrong clock. And its stand-in for the control group let a member
delete its data before the leader had heard of the latest layout (consensus seed 24057), which the real one does not.

## Seeds are poor regression tests

A seed's history changes with any change to the code, so a kept seed soon tests something else. We keep them, but what
holds a fix in place is a script, and a mutant that shows the script failing.

## How it works in 0.7.0

### The main tests

`TestRecoveryUnderFaults` runs 3 to 6 nodes, some with small voters, and in half of its runs while groups split. Half of its faults keep one machine away, so that groups begin [reigns](../docs/internals/replication.md#reigns). It ends with a power cut, after which all groups must lead within 5 s without one machine.

Other tests in `sim/promises` add tiers, the grid and folds, deletes, replacements, backups, restores, refused requests, refreshes and upgrades, or require every request to succeed within 1 s during one outage. These go further, beside `TestSplitsUnderFaults` and `TestTransfersUnderFaults`:

| Test | Does |
|---|---|
| `TestFoldsAcrossSplits` | Folds snapshots from before and after a split |
| `TestDerivedSeriesUnderFaults` | Compares formulas, states and bins with their reference |
| Package `sim/overload` | Offers three times the capacity of simulated cores and disks |
