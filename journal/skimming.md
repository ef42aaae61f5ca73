# Searching the packed fields, in float32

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

`m4` needs no margin, as its estimates are exact: [error-bound.md](../docs/error-bound.md#skimming).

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

There is no AVX2 version, so those processors search in float64, and pay for the running sums: 805 ns against 682 for the walk's week, and the same as before
for jittered float32. That is the first thing to build next. Counters and smooth curves, whose skims fail, pay about a fifth with AVX-512 too.
Not tried: parsing headers in assembly, 16-bit lanes for narrow steps, and two series in lock step to hide the wait at a day.
