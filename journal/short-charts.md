# The CPU of a short chart
Status: current.

## The problem

Four in five dashboards show an hour or a day. For 200 series of the walk, ClickHouse's cheapest plan took 4.4 and 10.7 times our CPU with AVX2, and
we wanted 6 and 17. An hour is only 720,000 points, so most of its cost is not in reading them. The profiles showed three things: a thread of Go's runtime,
fresh memory, and one chain of latencies. The day is mostly [skimming](skimming.md).

## The runtime's monitor

Package `net` tells the scheduler before each read and write, in case it blocks. If the process was idle, that wakes the runtime's monitor thread, which then looks every 20 µs
for a call that is stuck. A node that answers short requests is idle all the time, so that thread took 11% of an hour's dashboard.

Sockets never block. So `net/socket` makes the calls raw, inside `syscall.RawConn`, and leaves the waiting to package `net`. The look at `/proc/vmstat` is raw too. The monitor now takes
about 1%. Beside live writes it takes 2 to 6%, probably for the log's syncs, which do block.

We compared the package with Go 1.26's `internal/poll`:

| Concern | Finding |
|---|---|
| Deadlines | `RawRead` and `RawWrite` have the same `prepare` and `wait` steps as `Read` and `Write`. Only the error's `Op` differs, and we set it back, since `net/http` looks at it |
| `Close` during a call | It wakes the waiter, and the descriptor stays open until the callback has returned. So no call can reach a reused number |
| `EINTR`, `EAGAIN`, an empty read | Tried again, waited for and `io.EOF`, as there. A read of no bytes returns nil even after `Close`, where `net` fails |
| The collector | It cannot stop a thread in a raw call, so one call moves at most 512 KiB |
| Other systems | They use ordinary calls, and so do builds for the race detector, which learns its ordering from them. **So that detector never sees the raw ones.** `nettest.TestConn` runs on both |

## Fresh memory, and work that was done twice

| Change | Why |
|---|---|
| A chart's plans and pieces lie in a `room` that the next chart reuses, and buffers are pooled from 1 KiB, not 16 | A refresh allocated 6 kB for each series, none of it in a cache |
| Selectors whose values are spelt out are read without compiling them | With thousands of distinct boards the cache of selectors always missed, at the gateway and at each replica. Compiling takes 25 times as long |
| Heads of one shape share their outline | The sensors of a device often have the same times |
| A bucket's edge takes one addition of a 64-bit fraction | An hour's dashboard has 300,000 edges |

With the raw calls, these took an hour's dashboard from 20.5 to 15.4 ms on 32 cores. They were not timed apart.

Reused memory turns a stale pointer into a wrong answer. So we also ran the simulation and the tests of the API with a pool that overwrites each buffer as it comes back.

## Buckets of two or three points

`vector.Walk` took about 17 ns for a bucket of up to five points, and 30% of the dashboard. Each bucket waits for the pick before it: a load, the areas, a maximum
across lanes, and a move to an integer register. The lanes stay nearly empty.

| Option | Verdict |
|---|---|
| Several stretches of a series side by side, from guessed anchors | Not built. It needs gathers, and a second pass wherever a guess is wrong, which on a periodic signal is everywhere |
| **The lanes are the possible anchors**, that is, the points of the bucket before | About 6 ns. No arithmetic waits for a pick, and the chain is one load from a table of four. The sums, and so the [margin](../docs/internals/error-bound.md#small-buckets), are the same |

One loop in AVX2 serves both tiers, for buckets of up to four points. Leaving out the fourth place where there is none took `BenchmarkWalk` from 6.9 to 5.7 ns. We did not try eight lanes, for up to eight points.

**Alignment made no difference in that benchmark, and we nearly left it out.** In a node, the first version took 6.4 ms of a dashboard of 20 panels, and with aligned spills 2.4.
Go aligns a stack to 8 bytes, so it depends on the caller whether a 32-byte store spans two cache lines. The clue was a profile in which the loop had a larger share under one caller than under another.

The loop that copies the picks took 4% more while it was inlined, as the compiler kept its variables on the stack. As a function it takes under 2%.

## The result

CPU ms of all 6 nodes for 200 series of the walk, on 32 idle cores with AVX2, at `0761d68`, which lacks that last change. Each is the median of three rounds.

| Range | Compact | Arrow | JSON | ClickHouse | That over compact | 20 panels over one request |
|---|---|---|---|---|---|---|
| 1 hour | 15.4 | 20.0 | 26.0 | 91 | 5.9 | 2.4 |
| 1 day | 38.7 | 44.3 | 55.6 | 580 | 15.0 | 1.6 |

**Both miss their targets**, the hour by less than the spread of the rounds. That hour is also no better than the 15.4 ms above, which came from another run, perhaps by another command, and predates the new walk. On one busy machine, in
alternate runs, even the walk's first version took 17.1 ms to 15.1.

**The ratio of panels got worse**, from 1.6 at an hour. Each further request costs 1.2 to 1.3 ms at either range, and the one request became cheaper. A ratio of 1.4 would need 0.3 ms.
In a profile of panels, the scheduler takes 15%, calls on sockets 9%, and allocation 8%. No part of ours but the sampling is over a tenth.

## What did not pay

- **Timers in place of the two goroutines** that each chart starts and that nearly always only wait: one for a slow control leader, and one for a slow reader. A dashboard of 10 series took 4.3 to 4.8 ms with
  them and 4.3 to 4.7 without, and the simulation would have run other code than a process does.
- **A single round of measurement.** The first one after a start also pays for the gateways' copies of runs: it made compact answers cost 24 ms, and Arrow 18.
