# Building tiers in half the time

Status: current.

## The problem

Building [tiers](sieves.md) was 40% of a busy node in a backfill. A run at 1 Hz got three sieves, and each was built alone, in two passes over the run. Nearly all loops over points were scalar.

Figures are the thread's CPU time for `sift.File` on weekly runs, in ns a point, on a machine whose load was 40 to 100 on 32 cores. They move by a fifth. Bytes and reads are exact.

## The roofline

A sieve needs about six passes over each point, at 0.3 ns each with vectors, and the run is decoded twice at 1 ns. That is 8 ns for three sieves. The rest is by the block, of which a point at 1 Hz has a
fortieth: nine trial buckets, two sides, and the details. At 0.5 to 1 µs a block that is 13 to 25 ns. So the floor of this design is 20 to 30 ns, and it took 160.

## What we changed

The changes went in together, so each one's gain is its fall in the profile of `scada`, scaled to the totals. They are rough.

| Part | Before | After | How |
|---|---|---|---|
| Choosing candidates and details | 56 | 28 | One vector pass bounds a whole block at both ends of its slopes. If peaks on both sides beat those bounds, it has no candidate, and its hull is never sought. Margins are computed once a block, not once a point |
| Running sums and uneven times | 30 | 11 | Vector loops that round as the portable ones do. Medians are taken of exponents, by counting, since only a power of two was wanted |
| Coding details | 21 | 8 | Most were coded twice and then dropped as too long. A detail is now priced first, and the code is fitted to the details' points alone |
| Decoding, and the sketches | 24 | 7 | All sieves share both passes, and a page is drafted while its points are in the processor's cache |
| Trial charts on the sketch | 13 | 8 | Means come from running sums. Buckets are taken in the order of their first block, so neighbours belong to different charts and do not wait for each other |
| Gaps | 4 | 1 | Only the times are decoded, and a leaf with no long step is passed whole |

With all three programs sharing two cores:

| | `scada` | `mixed` | `plant` |
|---|---|---|---|
| Before | 158 | 192 | 181 |
| After | 74 | 89 | 95 |
| With [the sieve for a week, and more details](classic-costs.md) | 73 | 114 | 115 |

The second row's sieves serve as well as the first's: a 90-day `scada` series reads 1,124 KB in 28.5 reads with either. The format is the same, and release 0.3.0's reader drew 672 charts
from the last row's files with the picks of the raw points.

## What is left

We are still two to three times above the floor, and no function has over 7%. A page of the coarsest sieve covers 4 to 16 MB of decoded points, so its passes wait for memory. Deriving those from the finer
sieve's blocks would save at most a tenth. A sieve that does not pay is still built whole before its trial shows that, which is most of the cost for smooth signals.

## Wrong guesses

- **That the loops over points were the cost.** They were half. With them in vectors, flat and tied signals stood out, where every point survives each filter and is offered four times.
- **That plain running sums would do for the trial means.** We saw in time that one 3e38 would drown every later difference, so they carry what rounding drops.
