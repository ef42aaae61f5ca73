# What a classic dashboard still costs, and what serves smooth signals

Status: current. [warm-regression](warm-regression.md) goes on from it.

## The problem

We wanted `lttb` at half the cost. **In the processor's time for a warm chart we did not get there.** What fell is what a chart reads: its bytes at a week, and its reads at 90 days.

Bytes and reads are for one series, from `experiments/cold`, and are exact. The machine's load was 40 to 130 on 32 cores. So two builds of the sampler ran at once on one core, and we took the least CPU time of many tries.
Their ratio repeats within 3%.

## Where the time goes

A 90-day dashboard of `scada` on six nodes, warm, as compact answers. JSON added less than the noise.

| | % |
|---|---|
| Decoding and checking pages of sieves | 15 |
| Marks, guesses and proofs, in batches | 12 |
| Buckets that a batch cannot prove, with their details and leaves | 13 |
| Surveys, the ends of pieces, and runs without a sieve | 16 |
| Opening runs, three times for each piece | 6 |
| The gateway | 8 |
| System calls, the scheduler, allocation and stacks | 30 |

[The roofline](warm-charts.md#the-roofline) of pages and batches is a quarter of this. Half would take removing nearly all the rest, and no function of it has over 4%.
A week of the `walk` is different: 74% is the skim, at about 1 ns a point, and half of that is decoding. Its samples are spread evenly over the decoder's instructions, so it does not wait for memory.

## What we changed

| Change | Gain | Price |
|---|---|---|
| A sieve for a week wherever a bucket's leaves take 800 bytes, not only from 1,200 points | At 7 days `scada` reads 327 KB, not 536, and `mixed` 722, not 1,264. Those series take 0.5 to 0.8 of the sampler's time from 8 to 20 days | 4% more disk for `scada`, and 6% for `mixed`. More reads: 15.5 for `mixed`, not 11.4 |
| A detail is kept if it saves half as much as before | At 90 days `scada` misses 2.4 edges, not 8.9, and `mixed` 9, not 25 | 11% and 6% more bytes at 90 days, and 2% more disk |
| A vague mean is sharpened from the two blocks that its edges cut, not summed whole | 0.90 to 0.96 of the time of fast sensors at 90 days; nothing on others | |
| A read from the cache allocates nothing | 3% of a dashboard. It had made 90,000 allocations | |

A miss matters more than it did. The cache now keeps sieves, but a miss falls elsewhere for each start, so it is always a read, and the walk waits for it.

| KB / reads at 90 days, by a detail's price | `scada` | `mixed` |
|---|---|---|
| 3, as before | 1,129 / 28.5 | 2,514 / 50 |
| **1.5** | 1,253 / 22.8 | 2,656 / 35 |
| 1 | 1,311 / 22.4 | 2,806 / 32 |
| 2, with a prior of 0.4 | 1,335 / 23.2 | 2,704 / 36 |

With a limit of 450 bytes the `walk` gets a week's sieve too. It then reads 304 KB in 15 reads, not 651 in 5, which is the same disk time, and the sampler takes about 0.8 of the time. That cost 23% more disk, so we left it.

## Whole nodes

Two clusters of six nodes ran at once, with one device of 90 days each and everything cached. The older is release 0.3.0 with its deadlock fixed. The newer, `c1e9df9`, also has every other change of this release, such as its own cache.
Cells are CPU ms for 60 series, as the median of three windows of 2 s, at a load of 100 to 350.

| Older; newer | 1 hour | 1 day | 7 days | 14 days | 90 days |
|---|---|---|---|---|---|
| `scada` | 8.3; 8.6 | 17.8; 21.0 | 49.5; 48.1 | 70.5; 70.5 | 98; 114 |
| `mixed` | 12.9; 14.5 | 25.9; 32.8 | 81.4; 69.6 | 108; 100 | 136; 172 |

**So a warm dashboard is no cheaper, and at 90 days it is dearer.** The newer cache may not have been full in those windows, but a longer run on `scada` with almost no reads gave 90 and 104.
The sampler alone takes 1.02 and 1.04 of its old time there, for its larger pages and fewer AVX-512 loops. We did not find the rest: it is spread over opening runs, system calls and decoding.

An idle host with AVX2 agreed, within wide ranges. For 200 `scada` series at `1e71876`, a day took 66 ms with either, a week 187 and 178, and 90 days 326 (249 to 407) and 413 (306 to 425).

On the busy machine ClickHouse took 5.8, 16 and 32 times our CPU for an hour, a day and a week of the `walk`. That was with 8 days of history, which flatters the week. We did not measure 90 days.

## Smooth, periodic and ramp-like signals

The fleet `plant` has 40 such sensors of 60. It read 4,891 KB in 46 reads at 90 days, which is 980 MB for 200 series, and now reads 4,382 in 41. At 7 days it fell from 902 KB to 503.

| Kind | 90 days, KB / reads | What serves it |
|---|---|---|
| Smooth, in steps of 0.01 | 1,300 to 1,700 / 20 | Sieves: picks are the corners of steps |
| Periodic, from seconds to minutes | 1,000 to 2,900 / 21 to 52 | Sieves: picks are near peaks |
| A noisy triangle of hours | 10,657 / 165, from 22,638 / 182 | Details of whole blocks, for over twice the processor's time |
| Smooth floats, and a polled meter | 7,200 to 20,400 / 35 to 85 | Nothing |
| States with jittered times | 8,534 / 36 | Nothing |

The last two rows are over two thirds of the bytes. On a smooth curve the pick is where the tangent has the line's slope, and on a level stretch it is the bucket's first point. Some start picks each point, so a summary
that held them would be the leaves. The floor is then the lesser of all the leaves and a read for each such pick, and we are within a third of it.

So only smaller leaves would help. We estimated second differences on the same points: they halve noiseless float32 values, do nothing where there is noise or rounding, and would save 9% of `plant`. That is not worth a format.
The [grid](../docs/internals/grid.md) does serve these signals, since its buckets are known in advance.

## Not built

- **Longer pieces.** About a third of the time goes by the piece, and a chart has one for each week. But neighbouring windows have no holder in common, on purpose.
- **Guessing the anchor in the survey,** to spare most second walks. It adds a page to decode for the one that it saves, and some piece still needs the round. We reckon 3%.
- **A survey from the sieves,** for a quarter of `scada`'s bytes and a tenth of `mixed`'s disk time. Some series of every dashboard would be left in doubt, and take two more rounds.
- **Pages that decode lazily.** A bucket would still touch two fifths of its sums, so that is at most a twentieth of a dashboard, for a new format.

## Against 0.2.0

Most shapes are still slower in the sampler alone, which now also packs its picks: 1.1 to 1.4 times for counters, ramps, sentinels and sparse series, and up to 1.6 for a machine tool's real series.
The `walk` and jittered series take 0.6 to 0.7 from 30 days on. [warm-decoding](warm-decoding.md) says why. Giving up skims sooner changed nothing.

## Wrong guesses

- **That sieves would make a week much cheaper to compute.** A sieve takes about 250 ns a bucket however few points that has, and skimming 400 points takes 300.
- **That warming the page cache still warmed a node.** The comparisons did only that, so their short charts were partly cold. They now open dashboards until the nodes stop reading.
