# Links and arcs in the sieve, and not a tube

**Stands.** It adds to [sieves](sieves.md). It met none of its targets for whole dashboards: see [the result](#the-result).

## The problem

Sieves serve noisy signals, and `scada` has little else. On the `mix`, steps, clamps, steady counters and calculated curves took three fifths of the sampler's time and four fifths of the bytes. Subnormal values took a hundred times the usual.

Figures are for one series to 1,500 points, from `experiments/cold`. Bytes and reads are exact. The machine was two to three times slower than when idle, and moved by half. So each pair of programs shared one core
for the same second, and drew random charts. Such a pair repeats to about 2%. Compare times only within a row.

## The tube lost

A tube keeps the points that win in trial charts, and a roof and a floor of few corners around the rest. It needs no slopes and no details. A prototype with a plain format had drawn the mix three times as quickly, but checked no
checksums and was one piece. To replace the long sieves it needed a dense decoder that kept that speed, and a builder under 150 ns a point. We coded its entries with the slice's own columns and checksums.

| 90 days | Sieve, KB | Dense tube, KB | The sieve's whole chart, ns a bucket | Only decoding the tube |
|---|---|---|---|---|
| Noisy | 632 | 680 | 366 | 195 |
| Noisy, jittered | 1,402 | 1,236 | 538 | 220 |
| Quantised | 883 | 483 | 601 | 99 |
| Wobbling counter | 3,643, streamed | 1,465 | 800 | 676 |
| Calculated | 5,595 with arcs | 6,367, in an ideal code | | It keeps 63% of the points |

Those two columns of times were not paired. The builder took 600 ns a point for one scale, against 100 for all of today's sieves. With a quarter of its 384 trial charts it saved under half of that, and a chart missed 45 times, not 8.
We wrote no quicker builder. A week's scale would have been larger than all of today's tiers, so the sieve would have stayed beside it. It wins clearly only on quantised signals and wobbling counters, and remains the best idea for those.

## What each change gave

KB / reads / time, before and after, on files of four weeks at 90 days.

| Change | Signal | Before | After |
|---|---|---|---|
| Links | Steps | 1,866 / 18 | 254 / 8 / 0.55 |
| | Steady counter | 1,884 / 24 | 120 / 8 / 0.08 |
| | Clamped | 1,129 / 20 | 887 / 18 / 0.83 |
| | Clamped, jittered | 6,536 / 111 | 7,559 / 111 / 0.75 to 0.87 |
| | Steps, irregular clock | 5,025 / 29 | Its sieve does not pay, as it would stream the leaves for their times |
| Arcs | Calculated, with differences of higher order | 6,913 / 36 | 5,657 / 21 / 0.71 |
| A batch opens a detail itself | Six signals | | 0.92 to 1.02, and 0.96 as a rule |
| Running sums in AVX-512, and a line without copies | Noisy | | 0.94 |
| Magnifying minute values | Subnormal: 1, 7 and 90 days | | 0.04, 0.04 and 0.10 |
| Skimming a steady counter by its leaves' heads | 1 and 7 days | | 0.36 and 0.28 |
| Skimming runs with a few dropouts | Buckets of 20 to 50 and 600 to 720 points | | 0.72 to 1.00 |

## The result

The sampler alone at 90 days: 0.6.1's on weekly files, and then today's on files of four weeks. So this includes what [spans](formats-of-version-7.md) give once their runs are merged.

| Kind, and sensors of 60 | MB in 16 weeks | KB | Reads | Time at 90 days | 30 | 7 | 1 |
|---|---|---|---|---|---|---|---|
| Noisy, 12 | 13.7; 13.5 | 763; 630 | 21; 12 | 0.75 | 0.88 | 0.96 | 0.96 |
| Noisy, jittered, 12 | 62.1; 61.6 | 1,851; 1,396 | 27; 17 | 0.82 | 0.86 | 0.92 | 0.95 |
| Quantised, 10 | 8.0; 8.0 | 962; 872 | 19; 10 | 0.82 | 0.81 | 0.92 | 0.96 |
| Calculated, 4 | 45.4; 9.5 | 36,171; 5,595 | 135; 21 | 0.76 | 0.95 | **1.64** | **1.47** |
| Clamped, 4 | 17.3; 16.2 | 1,290; 887 | 31; 18 | 0.66 | 0.62 | 0.98 | 0.97 |
| Clamped, jittered, 4 | 33.2; 31.6 | 6,697; **7,559** | 116; 111 | 0.67 | 0.83 | 0.95 | 0.96 |
| Steps, 5 | 2.7; **3.1** | 2,006; 253 | 20; 8 | 0.48 | 0.53 | 1.00 | 0.97 |
| Steps, irregular, 3 | 7.9; 6.5 | 5,169; 5,029 | 23; **32** | 0.87 | 0.91 | 0.93 | 0.99 |
| Steady counter, 3 | 2.4; **2.6** | 1,946; 119 | 22; 8 | 0.06 | 0.06 | 0.29 | 0.37 |
| Wobbling counter, 3 | 6.6; 6.6 | 3,894; 3,640 | 22; **30** | 0.88 | 0.94 | 0.97 | 0.99 |
| The mix | | 0.45 | 0.59 | 0.63 | 0.71 | 0.95 | 0.95 |
| Seven real series | | 0.85 | 0.77 | 0.80 | 0.92 | | |

Calculated values are dearer over short ranges because differences of higher order take longer to decode. Over a noisy signal's time, a calculated curve now takes 5 times, sentinels 4, a ramp in decimal steps 10, and subnormal values 12.

Whole dashboards of 120 series over the last 91 days, on six nodes and a quiet machine, three times in turn. The old build is `c8eb446c`, which samples as 0.6.1 does. No span was old enough to merge, so both have weekly files.

| CPU, ms | Old | New | Medians | Target |
|---|---|---|---|---|
| Mix, 90 days | 334 to 355 | 258 to 264 | 0.77 | 0.4 |
| 30 days | 235 to 260 | 198 to 208 | 0.78 | 0.45 |
| 7 days | 154 to 167 | 146 to 150 | 0.90 | 0.6 |
| 1 day | 44 to 48 | 46 to 53 | 0.98 | 1.05 |
| 1 hour | 19 to 23 | 22 to 31 | 1.20 | 1.05 |
| 90 days, cold, after a restart | 1,590 to 1,830 | 1,690 to 1,760 | 0.96 | 0.4 |
| The same, MB | 528 to 642 | 282 to 375 | 0.59 | 0.37 |
| The same, reads | 5,037 to 5,799 | 4,435 to 5,392 | 0.87 | 0.4 |
| `scada`, 90 days | 210 to 242 | 188 to 209 | 0.86 | 0.5 |

Each period lasted 2 s, and the hour's began 1.5 s after the nodes did, so it includes their start. On three nodes that had loaded 8 days, `experiments/compare/builds` gives an hour 1.04 of 0.6.1 for the mix, and 1.03 for `scada` and for a day on the grid. Profiles show no single cause for that rest. With turns of 6 dashboards, not 30, `scada` had 1.09.

The cold row probably includes the building of the grid's levels, which goes on after a restart at a core for each node. In our first profile of a cold chart, that was three quarters of the samples. So let the nodes go idle before `--cold`.
One idle node then took 190 to 200 ms for 90 days of 60 series, against 310 to 340 in 0.6.1. That is 0.62, with 0.45 of the bytes and 0.59 of the reads. Those are three runs each on a busy host, and not in turn.
The same chart takes about 110 ms warm. The kernel has 30% of the cold time, and a third of that zeroes the cache's new pages.

## What is left

- **Noisy signals have no step over a sixth.** Decoding about 130 numbers for each bucket is 30%, the marks 15%, and the guess and its proof 20%. A tenth more may lie in small things.
- **Levels on a jittered clock** are now 39% of the mix's bytes, since any of their times can be a pick. With the calculated leaves that puts its floor near 0.4.
- **Ramps in decimal steps and subnormal values** sum every bucket exactly, and search the pyramid.

## Options that lost

| Option | Why |
|---|---|
| A level's jittered times stored apart | On paper 25 reads and 5.9 MB, for 111 and 7.6. But it would add a sixth to that signal's disk, and undo a shared clock. A level's leaves are little more than its times, so the chart reads those, a long level at a time |
| No sieve for a week where the clock is shared | `lines` takes 2.9 bytes a point, of which tiers are 1.26. Without that sieve it would be about 2.2, which still misses 2.0. A week of one sensor would read 3.2 MB for 1.2, in twice the time |
| Tiers from 12,288 points, for 16 weeks of ten-minute series | Two thirds of the time on about a seventh of a 20-year chart, for 29% more of those runs' disk and a fifth more reads |
| Keeping a sieve that only spares the pyramid | It changed nothing on the mix |
| Arcs for wobbling counters and steps | The pyramid's hulls open a tenth as many leaves. On one real series arcs took 2.3 times as long, until the trial compared the two |
| Arcs over whole leaves | The mean was too vague in 37% of 30-day buckets, against 5% with half leaves |
| A short cut for a bucket whose arcs leave one leaf | No gain that we could measure |
| Magnifying with a vector multiplication | Ten times slower than integer arithmetic, as the processor traps on subnormal factors |

## Wrong guesses

- **That arcs would take a third of the pyramid's time.** One leaf of differences is a third of it by itself.
- **That a straight bucket needs its anchor on the line.** The mutant without that check survived, and it was right.
- **That a group which serves every slope is harmless.** An unbounded doubt had only ever been stopped by the range of slopes. It then passed, with a negative run, as a proof. Seeded charts caught it before it was committed.
- **That the sums of times were sharp.** One dropout was the only bend in its page, and so the usual one. Every mean in that page was vague, which only a smooth curve showed.

## Not proved

Each holder builds its own tiers. The trial counts misses and opened leaves, which come from estimates that ARM64 may round otherwise. A run at a threshold could so get another sieve there, and that holder would copy the file.
