# Encoding points, and decoding them quickly
Status: current, but for its one width for a whole leaf, which is replaced by [grouped-columns](grouped-columns.md).

## The problem

The noisy walk may take 1.72 bytes a point with its pyramid, and every float64 must come back bit for bit. A chart of a
day or a week decodes every point, and must verify every byte that it uses, each time.

## One codec

Every column, whether times, values, candidates or sums, is `base + step*i + unit*field(i)` with fixed-width fields. That
one form gives evenly spaced times for nothing, jitter in milliseconds, counters, and widened float32 (whose bits have a
unit of 2^29). Decimals go through it as integers, with patches for odd values.

We did not build deltas or XOR coding. On paper deltas would save about 0.2 bytes a point on the walk, but they chain each
value to the last, and we are under the limit without them: 1.62. Format 2 [has them](grouped-columns.md).

Decoding a decimal needs a correctly rounded division. Multiplying by a two-float reciprocal with a fused add provably
gives the same bits, and the portable code still divides, so the tests compare the two.

## Searching the packed integers

Not built. Decoding was 26% of a 7-day chart and 13% of a 90-day one, which bounds the gain, and every mode of the codec
would need its own search and its own error bound. A [later design](skimming.md) has one of each.

## Vector code

Nanoseconds a bucket on the walk, 5th percentile on a shared Zen 5 (`BenchmarkChart`, `-tier`).

| | 1 h | 1 d | 7 d | 90 d |
|---|---|---|---|---|
| Plain format, full scan ("Add a plain slice format and a full-scan sampler") | 656 | 2,790 | 17,370 | 143,000 |
| Portable Go | 35 | 482 | 2,441 | 2,055 |
| AVX2 | 22 | 79 | 495 | 696 |
| AVX-512 | 22 | 57 | 313 | 529 |

The first vector version called two small routines from Go for each bucket ("Search the pyramid for LTTB's picks"). In
one side-by-side run it took 96 ns at a day and 528 at a week. The next took 60 and 348. It moved the loop over buckets
into assembly, put each point's index in the low bits of its area, decoded decimals in one pass and had its own CRC.

We expected the loop to help at an hour too. It does not: with 2.4 points a bucket the time is the latency from one pick
to the next, 17 ns.

Two later changes, each timed side by side with the version before. Running sums in a decoded page, and prefetching
without the offset table, removed several hundred instructions from a 90-day bucket and only 4% of its time. Counting
time in steps, so that an evenly spaced run's times are never decoded, took a week from 308 ns to 261 and a day from
55 to 50. The figures after both:

| AVX-512, 5th percentile / median | 1 h | 1 d | 7 d | 30 d | 90 d |
|---|---|---|---|---|---|
| walk | 23 / 27 | 52 / 54 | 253 / 389 | 408 / 681 | 486 / 748 |
| walk, `lttb-time` | 26 / 34 | 53 / 80 | 247 / 373 | 385 / 593 | 477 / 692 |
| walk, `m4` | 18 / 27 | 61 / 87 | 246 / 382 | 402 / 430 | 575 / 838 |
| walk, 1% of it in a late run | 27 / 35 | 121 / 133 | 788 / 1,130 | 1,135 / 1,894 | 1,405 / 1,769 |
| counter | 34 / 47 | 57 / 86 | 298 / 332 | 369 / 589 | 489 / 772 |
| ramp | 23 / 28 | 61 / 98 | 375 / 678 | 875 / 1,072 | 1,413 / 2,294 |
| flat | 22 / 24 | 66 / 94 | 392 / 564 | 371 / 682 | 685 / 1,152 |
| arc | 21 / 23 | 53 / 69 | 296 / 429 | 1,185 / 1,697 | 1,422 / 2,169 |
| random bits | 25 / 29 | 78 / 100 | 372 / 496 | 447 / 683 | 391 / 619 |
| sentinels | 22 / 26 | 52 / 72 | 283 / 445 | 848 / 1,228 | 878 / 1,300 |
| jitter | 24 / 27 | 63 / 93 | 340 / 358 | 480 / 736 | 558 / 929 |

With jittered times, `lttb-time` and `m4` cost about twice `lttb`, as finding each edge opens a leaf.

There is no NEON version, so arm64 runs the portable row. Its tests pass under QEMU, with the same file bytes.

## Checksums

A unit is about 350 bytes. `hash/crc32` took 29 ns on that; a carry-less version with a masked first load takes 10.
Units are verified after they are decoded, so that damage in between is caught. The checksum is seeded with the unit's
name, which lets the offset table go unchecked and any unit be read without touching another.

## Cold reads

Files are mapped for random access, so a cold chart took one fault at a time: 34 ms for a week of one series, and 101 ms
for 90 days. Asking for the leaves or pages ahead made that 3 and 33. But the request cost about 8 µs even when
everything was in memory, 3.4% of a warm 90-day dashboard on a real cluster. Now the reader times a load of three bytes,
and asks only if that was slow.

## Writing

The hull was half of the writer's time, mostly mispredicted branches. A point can be on the hull only if it sets a record
on the way from an end to the peak, and that filter needs no branch. With it and tighter packing the writer went from 44
to 28 ns a point, at best. We had hoped for 25.

## How it works in 0.7.0

### The writer's choices

The writer takes the smallest form, but prefers the last two by a sixteenth. Columns of up to 16 numbers are plain.
