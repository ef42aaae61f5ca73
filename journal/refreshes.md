# Sending only what changed

## The problem

Nearly every dashboard is the same board 10 s later, and cost as much as an open. [sharing-work](sharing-work.md) found
that a cache of whole slices' answers helps only from a month up. [docs/refresh.md](../docs/refresh.md) has the design and its proof.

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
