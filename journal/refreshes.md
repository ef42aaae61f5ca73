# Sending only what changed
Status: current.

## The problem

Nearly every dashboard is the same board 10 s later, and cost as much as an open. [sharing-work](sharing-work.md) found
that a cache of whole slices' answers helps only from a month up. [docs/internals/refresh.md](../docs/internals/refresh.md) has the design and its proof.

## Who remembers

| Option | Verdict |
|---|---|
| A cache of picks by series, step and bucket | Not built. Boards whose lengths differ by a microsecond share nothing, it must be invalidated, and it saves no bytes |
| A session at the gateway | Not built. It ties a client to a node, and 40,000 boards hold 60 GB of picks |
| Walk the old start again, beside the new, until they meet | Not built. It needs no marks, but expiry may have removed the old start: on a 90-day board with 90 days kept, once a minute |
| **The client names about 11 of its picks** | 30 to 40 bytes a series in base64. Only times travel, so no value of the client's enters any arithmetic |

`experiments/meeting` counts where a walk meets the one from 10 s before, for a day of each sensor:

| Met by held pick | 2 | 5 | 14 | 60 | 300 | Later | Never |
|---|---|---|---|---|---|---|---|
| `scada` | 1,481 | 202 | 68 | 8 | 0 | 17 | 24 |
| `mixed` | 1,433 | 204 | 82 | 26 | 21 | 0 | 34 |

The 2% that never meet are periodic: vibration, a rotor's azimuth, a meter of seconds. Their fresh answer really does
differ in every pick, so no protocol can patch them. They are two thirds of the bytes of a `scada` refresh.

## How to know what changed

| Option | Verdict |
|---|---|
| Compare counts, since points are only added | Not built. One late point sends the line whole, a delete and a rewrite cancel, and expiry hides the old count |
| A log of disturbances for each series | Not built. It costs memory for millions of series that nobody watches, and every way of writing must remember to add to it |
| **Ask the state** | It already keeps each unsealed point's index, each file's lifetime and each tombstone, for old snapshots |

A seal counts as a change from its first time, though its points may be older than the held answer. The arrivals could say
better, but it would save about 16 picks once in 60 refreshes of a day.

Reading a head for the plan decoded all of it, at 10 ns a point. A refresh needs only its count and its ends, so the head's
marks now count their points, and come every 512 bytes where they came every 2,048.

## Where the CPU went

| Step, on one busy machine with 6 nodes | ms a refresh |
|---|---|
| 200 series of the walk over a day, first version | 12.4 at 200 a second |
| Reusing the memory of reads, rounds and messages | 9.5 at 600 a second |
| 70 series of `scada`, an hour or a day | 8.5 at 1,000 a second, in 13 calls |
| Fetching an end's few points where it spans two pieces; growing stacks once | 5.6, in 5 calls. Other code changed between these two runs |

On an idle machine of 32 slower cores, the first version collapsed at 350 such wide refreshes a second, at 78 ms each. After
the memory was reused it served 1,500 at 11.5 ms.

**We guessed 15 µs a series, and it is about 40.** No part is over a tenth: decoding the head's last minutes, one leaf at the
front, the plan, 400 tasks through the gateway, and six calls. Nearly all of it waits for memory, since each series is touched
for a microsecond at five places. An open of a day streams through its points at about 180 µs a series, so a tenth is out of
this design's reach at a day, and within it from a week.

Two ways on were weighed and not built. Doing the whole refresh at the replica would save the second round, but only if it
also holds the files at both ends for every series of the board. Holding the start still for a step would skip five fronts
in six, for about a quarter less.

## Many boards

25,000 boards of `scada` took 8.5 ms a refresh and 21 of those 32 cores, so 40,000 would need 34, and the generator 2 more. They
collapsed, on six nodes and on three: each board waits on a connection of its own, the generator took 6 cores, and
writes waited as long as refreshes, for 20 to 80 s. Why admission did not shed that was not found out. Files were still getting
their sieves in the later runs, and each board's first refresh came about a minute after its open.

A later generator with thousands of waiting calls did collapse by itself, which is [mended](client-failover.md#thousands-of-calls-at-once). With that and [cheaper requests](short-charts.md),
we ran 40,000 twice more on 32 cores. Between the runs, boards that are not checked stopped keeping labels, as each of the generator's collections had walked three million maps. Refused reads also began to wait for a turn, and not to fail.

| Run | ms a refresh | Cores of the nodes | Outcome |
|---|---|---|---|
| First | 5.9 | 23.5 | They held. Its p99 was not recorded |
| At `0761d68` | 6.1 | 24.0, and 2.7 of the generator | No refresh failed, and writes had a p99 of 0.7 s. But **refreshes had a median of 318 ms and a p99 of 12 s**, with 44,384 refusals retried in 20 s |

In the second, the host withheld 2.3 cores on average, and we had not waited for the last files to get their sieves. So 40,000 is at the edge of such a machine, and a p99 of 250 ms has not been shown.

We also tried to spare the lines that cannot be patched their vain front, and the round that follows it. The client left out the marks of a line that had come whole twice running, and offered
them again every eighth time. For 60 series of a day of `scada`, in three pairs of runs, the calls fell from 6.3 to 6.0, the answer grew from 6.6 to 9.3 kB, and the CPU did not fall (6.6 to 7.2 ms, against 6.6 to 7.8).
We had taken those lines for always the same ones, but one that has failed twice often meets its old walk the next time.

## Bytes, and the ratios

A refresh of a day was 16 kB with its request, a 44th of an open, and we wanted a 50th. Two changes to the format got there:

- Each step between marks is coded against that of the line before. Lines share their buckets, so most steps take one byte.
- Columns of up to five integers are plain differences. Their widths and units were a fifth of a patch.

| 200 series of the walk, 10 s apart | Open, kB | Answer + request, kB | Share |
|---|---|---|---|
| 1 day | 700 | 7.6 + 5.1 | 1/55 |
| 7 days | 850 | 7.7 + 7.1 | 1/57 |

By CPU, a day's refresh took 7.0 ms at 1,000 a second, and its open 49.7 at 200 a second, both beside live writes on 32 cores with AVX2. **That is a seventh, and we wanted a tenth.** Both became cheaper by about as much.

## Reads

200 series of the walk after a restart with nothing cached, through all six gateways. The ranges lay in the past, so the
tails read from disk too, which live ones do not.

| Range | Open: reads, MB | Each of the first 30 refreshes | Each of the next 1,000 |
|---|---|---|---|
| 1 day | 628, 26 | 60, 0.35 | 3.2, 0.013 |
| 7 days | 2,116, 195 | 44, 0.24 | 1.6, 0.007 |
| 14 days | 7,442, 816 | 28, 0.17 | 0.9, 0.004 |

The ends do not use the sieves: aiming at one starts to read all of it.

## What the tests missed at first

Two mutants survived 30,000 random series: both checks on the bucket that the tail's anchor looked ahead to. They matter only
after eight empty cells, or when a delete takes the series' last points. The test now draws bursts and such deletes.
