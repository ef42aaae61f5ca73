# A large group's work on all its series
Status: current. It follows [checkpoints-after-seals](checkpoints-after-seals.md).

## The problem

With 9.6 million series on 16 machines, three nodes missed pings and leaders seemed silent, shortly before all groups had sealed. Nobody had traced that. `BenchmarkHolds` in `internal/storage/state` times each step that keeps a group's next entry waiting, and showed four causes. Any of them may have been the one.

- A checkpoint and an audit encoded the whole state on the goroutine that applies entries.
- A copy for heirs did so under the read lock. The next entry then waited for the write lock, and every reader behind that.
- Each replica decoded a run for every series of a seal or a merge, and built its table up to three times, under the write lock.
- The checkpoint's buffer came from `slices.Grow`, and the copy was compressed in one call. Go interrupts neither, so a garbage collection that begins meanwhile stops the whole node.

## The result

Milliseconds for which a group of `mixed` is held, as the median of three rounds. There were two runs of each build, side by side on a busy host. Only the new build's series also had spared values and lost spans, which make its work larger.

| | 150,000 series, before | After | 600,000, before | After |
|---|---|---|---|---|
| A checkpoint after a seal | 22, 35 | 0.2, 0.1 | 161, 117 | 0.4, 0.8 |
| One with 28 s of points | 66, 60 | 0.2, 0.2 | 180, 310 | 0.5, 0.5 |
| An audit | 55, 58 | 0.3, 0.2 | 243, 252 | 0.6, 0.7 |
| A merge | 36, 46 | 1.9, 1.9 | 141, 157 | 10, 9 |
| A seal | 73, 55 | 11, 16 | 231, 259 | **40, 70** |
| A `Retain`, which comes each minute | Not run | 12, 13 | Not run | **67, 61** |

A third run, while the host withheld a third of its cores, gave 129 against 31 for the smaller seal, and 602 for the larger one before.

| Change | What it gains by itself |
|---|---|
| Frozen states | The first three rows, without retention |
| The leader logs tables of runs | The merge, and the seal but for its walk. The entry has under half the bytes |
| Spared values and lost spans in shards, which are copied when they change | With one of each for 150,000 series, freezing took 378 ms and takes 0.3. A `Tidy` took 35 and takes 6. One run on the busy host |
| A `Retain` passes over the devices that live, and walks ask for records ahead | No gain shown: 34 before and 41 after, in that run |

**The gain was not shown in the waits of a real cluster.** `waysin -groups 1 -devices 7500 -reseal 10s` gave posts a p99 of 1,065 and 174 ms before, and 573 and 811 after, while the host withheld up to 38% of its cores. It needs a quiet machine.

## Options

| Option | Verdict |
|---|---|
| Copy all series' records at once, and encode the copy | Not built. The walk alone takes about 10 ms at the larger size, and heads are rewritten in place |
| Read heads as of a log index, as queries do | Not built. Types, cut-offs and rows would each need a history |
| A write saves each device that it changes | Built first. It took 200 bytes for each of 60 series, where a row changes only the last |
| **A write saves each series that it changes** | Chosen. Entries are known to be harmless by a list, so a new kind finishes the encoding first |
| Clone the maps of spared values at each freeze | Not built. By arithmetic 40 ms, and each `Tidy` would still walk them |
| Hash in turns that queries leave | Built, and dropped unmeasured. Under overload a state would stay frozen, and save ever more |
| Prepare an entry's tables when it enters the log | Not built. It commits a few milliseconds later |

The encoding costs as much CPU as before. With retention it takes 0.5 to 1.2 s at the larger size, on a core beside the log.

## What stands in the way

- A seal and a `Retain` still visit each record under the write lock, the latter four times. A seal could go by devices, but nearly every `mixed` device has some series with points of its own.
- A seal, a `Retain` or a delete that meets a frozen state first encodes the series that are left. Readers go on meanwhile, and writes wait.
- A seal of a group with long strings walks all series once more.
- A collection marks a series in 120 to 370 ns. Without the index's lists by name that was a third less, and without the rows another third, in one noisy run.
