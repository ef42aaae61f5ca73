# Searching the packed fields, in float32
Status: current.

## The problem

From one to fourteen days a chart visits nearly every point. A week's bucket of 403 points took 233 ns, and
[stepwise columns](grouped-columns.md) made that 293. The search in 64-bit lanes was a third of it.

## Roofline

Vector operations for 16 points of the walk. A core does about three a cycle, and half that while its twin is busy.

| | Decode | Convert | Sums and areas | All |
|---|---|---|---|---|
| Plain columns, float64 | 8 | 8 | 28 | 44 |
| Stepwise, float64 | 12 | 10 | 28 | 50 |
| Stepwise, float32 | 13 | 4 | 9 | 26 |

26 operations are about 66 ns for that bucket at 3.3 GHz. Checksums add 15, and a pick waits about 19 for the one before it. So the floor is near 100 ns.
Memory is no limit: the bucket is 420 bytes. At a day, with 58 points, the floor is that wait and 11 ns more.

## Options

| Option | Verdict |
|---|---|
| Exact areas in integers | The products need 64 bits, so no more lanes. And decimals that tie as integers do not tie as floats |
| Leave jittered times undecoded, and bound them by the header | Only for direct columns, which are already the cheap ones. Not built |
| One loop from bytes to pick | A bucket's search needs the next one's mean, so each point is met twice and must be stored anyway |
| **Float32 estimates with a proved margin; fields kept for the exact pick** | One search for decimals and float32 alike. What it cannot prove goes the old way |

The first margin that we derived was a constant times the product of the two ranges. On paper a tenth of a day's buckets would have failed it.
The one that we use has the bucket's own run and rise, and the old search is then 1 to 2% of the profile. Where skims keep failing, as on arcs and
ramps, or where leaves have patches or 64-bit fields, the tries are spaced out up to 512 buckets.
At first each try decoded 16 leaves and counted as good after 6 picks. That made a counter's day slower than no skim at all, 84 ns against 71, so a try is now good
after 2,048 points, and after a bad one begins with 4 buckets. With uneven times and buckets under 100 points a skim gains nothing, and is not tried.

`m4` needs no margin, as its estimates are exact: [error-bound.md](../docs/internals/error-bound.md#skimming).

## Numbers

`BenchmarkChart`, 5th percentile of ns a bucket, old and new taking turns on one core of a busy host. Compare only within a row.

| | Plain columns | Grouped, float64 | Skimmed |
|---|---|---|---|
| Walk, 1 day | 46 | 56 | 50 |
| Walk, 7 days | 230 | 293 | 208 |
| Jittered float32, 7 days | 300 | 350 | 283 |
| Walk, `m4`, 1 day | 81 | 85 | 72 |
| Walk, `m4`, 7 days | 342 | 409 | 289 |
| Walk, 14 days, against the pyramid | 425 | | 443 |
| Jittered float32, 14 days, against the pyramid | 461 | | 581 |

So it stops at 720 points a bucket, where we had expected 1,280.

Two later changes took the walk's week from 210 to 200 and then 188, and its day from 50 to 47. The fields of times and values had alternated by the KiB, so an evenly
spaced run's values fell in half of the cache's sets. And its times need no sum. With the second came a tighter margin, and two vectors a turn.

**We are at nearly twice the floor, and had expected 140 ns.** Of a week's chart, decoding is now 30%, the search 17%, converting 8% and checksums 6%. The rest is Go:
finding each leaf, reading its headers and making its three coefficients. Decoding takes 6 cycles a group where its operations would take 4. Each group loads three
vectors of layout, and a direct column with no running sum still takes 4.5, so we suspect the loads.

## What did not help

| Tried | Result |
|---|---|
| Aligned loads, with masks at both ends of a bucket | The same as unaligned ones with one mask |
| Taking each mean a bucket early | 52 to 50 ns at a day, with the above and the next |
| Prefetching 4 KiB ahead instead of three leaves | As above |
| Counting even times from each bucket's start, to touch less of their table | 193 against 192 |
| 10 leaves at a time instead of 16 | 198 against 192 |

Counters and smooth curves, whose skims fail, pay about a fifth for the running sums.
Not tried: parsing headers in assembly, 16-bit lanes for narrow steps, and two series in lock step to hide the wait at a day.

## AVX2

At first only AVX-512 skimmed, so other processors paid for the running sums and got nothing back. We could speed up their decoder or port the skim. The decoder
had added only 100 ns to a week's 544, and the skim replaces both the widening to 64 bits and the search, so we ported that.

Each sum takes two vectors, so that it has sixteen lanes and the proof stands as it is. A table of masks stands in for mask registers. `m4` keeps an index by an `and`
and a maximum, as indexes only grow. The tests of near ties had run only with the best instructions; they now run with each set, and fail at once if the AVX2 margin is dropped.

`BenchmarkChart -tier 1`, 5th percentile of ns a bucket, the least of five alternating runs of 400 charts. The host was a busy EPYC with AVX-512 left unused, and runs of one
program differed by up to 60%. No processor that lacks AVX-512 was measured.

| | 0.2.0 | Grouped, float64 | Skimmed |
|---|---|---|---|
| Walk, 1 day | 71 | 86 | 68 |
| Walk, 7 days | 442 | 544 | 318 |
| Walk, `m4`, 1 day | 92 | 102 | 73 |
| Walk, `m4`, 7 days | 469 | 554 | 300 |
| `scada` power, 1 day | 74 | 91 | 99 (73 in an earlier round) |
| `scada` power, 7 days | 498 | 598 | 364 |
| Jittered float32, 1 day, not skimmed | 107 | 123 | 122 |
| Jittered float32, 7 days | 672 | 775 | 499 |
| Counter, 1 day | 77 | 103 | 100 |
| Counter, 7 days | 469 | 599 | 601 |
| Counter, `m4`, 7 days | 432 | 547 | 304 |

The limit of 720 points did not carry over. At 690 the skim took 890 ns against the pyramid's 740 for jittered float32, and 698 against 587 for a state signal. At 576 it
tied for the first, and won for the second and the walk. So it stops at 600.

Of the walk's week, decoding is now about 32%, the search 19%, converting 10% and checksums 10%. Counters under `lttb`, and jittered buckets under 100 points, still take
14 to 30% more than in 0.2.0. Only a faster decoder would help them, which we did not try.
