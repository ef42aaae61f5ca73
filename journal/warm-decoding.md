# Winning back what grouped columns cost a warm chart
Status: current. [avx512-twins](avx512-twins.md) says which loops remain.

## The problem

After [warm-charts](warm-charts.md), many series still took more CPU than in 0.2.0, and most of all with AVX2, which had none of the sieves' vector loops.
A counter took 2.0 times as long at a day and 2.1 at 90 days, and a state signal 1.2 to 1.3 times from three weeks on.

We measured as before: the thread's CPU time for the whole protocol on mapped weekly files, flushed from the processor's caches, the least of 4 to 12 tries at four ranges.
Both programs ran at once on one core of a busy EPYC. One cell repeats within about 10%, and a mean over ten series within 2%.
Real series were sped up to about 1 Hz and repeated, as `experiments/cold -retime` does.

That time now includes packing the picks, which 0.2.0 did not do: it paid more to send them. So [whole nodes](#the-result) are the fairer measure of short charts.

## What we kept

The first six were measured only together.

| Change | Why |
|---|---|
| AVX2 loops for guesses, ranks, rivals, running sums, checksums, exact sums and a page's index | They ran as portable code, and the decoder summed each eight fields alone |
| Outlines: a leaf or page is decoded only to 32-bit fields, which are compared and summed as they are | `m4` widened two leaves and a page to find four points, and the pyramid widened a cut leaf to get one sum |
| A skim takes a counter's trend off its values | The rise drowned the detail in float32, so no pick was proved |
| A skim settles a doubtful bucket from the fields that it holds, if its proved points have paid for that | It had ended the skim, and decoded the leaves again |
| Only the ends of a level stretch are shortlisted, and even times have an exact sum | State signals listed every point, and arcs needed exact sums of values |
| Skims begin at 20 points, or 50 with uneven times, and go up to 720 with AVX2 too | The quicker decoder moved the limits |
| Exact sums add values in two parts that floating point does not round | A sum went value by value wherever a signal crossed zero or a power of two. Means of five of the seven real series took 0.3 to 0.75 of the time, and the walk's did not change |
| A rank looks at the heads of neighbouring leaves before it decodes one, decodes no values, and does not guess by the last step where steps vary | A machine tool's series come in bursts, so each edge decoded several wrong leaves. Two of them took 0.67 to 0.9 from three weeks on, under `lttb-time` and `m4`. Cold bytes and reads did not rise |
| Uneven buckets of over 600 points go to the pyramid | 0.83 to 0.94 at those sizes |
| Windows of up to 560 points are decoded together, and each is summed and searched in one piece | Each had been two or three stretches. 0.6 to 0.8 up to a week |

[error-bound.md](../docs/internals/error-bound.md) has the proofs. The last three need none, as they change only what is decoded.

## What did not help

| Tried | Time over that before |
|---|---|
| Profile-guided optimization | 0.97 to 1.03 |
| Merging a column's extremes and rounding a mean without branches, and a short cut to a leaf's offsets | 1.00 to 1.01 |
| AVX-512 for a leaf's extremes, sums and widening, which use AVX2 on every processor | 0.99 to 1.01 |
| Prefetching the heads of all 32 leaves of a guide's record for a rank | 0.94 on bursts at 90 days, and nothing up to a week. Not worth its code |
| Other limits: a rough mean from 600 or 2,400 points, not 1,200 | Up to 1.5 on some series, either way |
| A cheaper or dearer price for settling in a skim; a longer skim to count as good | 0.95 to 1.05 |
| No skim under 60 points | 0.96 to 1.05 |

## The result

One node with 20 series of 90 days and its tiers built, with AVX-512. Both releases ran at once on four cores of a busy EPYC. Each cell is the node's CPU ms for an `lttb`
dashboard, then that over 0.2.0's: medians of three runs of 1.2 s, which differ by about 15%. Every checked answer was exact.

```sh
shardline bench --dir DIR --nodes 1 --fleet SHAPE --devices 20 --end 2027-01-01T00:00:00Z --history 90d --node-flag=--memory=4GiB --serial \
  --checks 1 --check-series 1 --no-load --no-seal --class 1hx20,1dx20,7dx20,21dx20,30dx20,90dx20 --duration 1200ms --warm-up 500ms
# after one run without --no-load and --no-seal, with --warm-up 130s for the tiers (35s for all but counter and sentinel)
```

| Shape | 1 hour | 1 day | 7 days | 21 days | 30 days | 90 days |
|---|---|---|---|---|---|---|
| `walk` | 1.9; 0.79 | 3.7; 0.95 | 11.1; 1.06 | 11.1; 0.52 | 12.0; 0.68 | 13.7; 0.57 |
| `counter` | 3.3; 0.83 | 5.9; 1.06 | 18.6; 1.08 | 25.5; 1.14 | 25.0; 1.12 | 38.0; 1.16 |
| `jitter` | 2.1; 0.70 | 4.0; 0.98 | 18.7; 0.89 | 15.2; 0.49 | 15.6; 0.61 | 17.8; 0.62 |
| `sentinel` | 2.9; 0.83 | 6.0; 1.00 | 20.4; 1.14 | 62.1; 1.18 | 59.0; 1.16 | 66.7; 1.10 |
| `arc` | 2.4; 0.80 | 5.1; 1.11 | 17.9; 1.08 | 65.8; 0.93 | 73.1; 0.85 | 99.1; 1.27 |
| `ramp` | 2.1; 0.81 | 4.3; 0.88 | 21.2; 1.07 | 51.5; 1.30 | 54.1; 1.29 | 87.8; 1.30 |
| `flat` | 1.9; 0.72 | 2.7; 0.59 | 7.9; 0.37 | 14.0; 0.66 | 15.2; 0.70 | 26.2; 0.73 |
| `bits` | 2.7; 0.90 | 6.5; 1.07 | 22.0; 0.99 | 32.5; 1.08 | 29.5; 1.20 | 24.8; 1.18 |
| `sparse` | 1.0; 0.85 | 1.3; 0.74 | 2.4; 0.89 | 3.1; 0.94 | 3.6; 1.03 | 7.3; 1.12 |

The sampler alone, as its time over 0.2.0's, with AVX-512; then with both held to AVX2.

| `lttb` | 1 day | 7 days | 21 days | 90 days |
|---|---|---|---|---|
| `arc` | 1.16; 0.99 | 1.08; 0.93 | 0.92; 0.63 | 1.10; 1.09 |
| `counter` | 1.33; 1.13 | 1.07; 0.81 | 1.20; 1.08 | 1.44; 1.30 |
| Falkensee pressure | 1.24; 1.03 | 1.12; 0.73 | 1.29; 1.14 | 1.34; 1.08 |
| Falkensee temperature | 1.10; 1.07 | 1.08; 0.84 | 1.35; 1.13 | 0.89; 0.71 |
| Falkensee wind direction | 1.15; 1.18 | 0.97; 0.74 | 1.13; 0.98 | 0.86; 0.74 |
| Falkensee wind speed | 1.05; 1.13 | 0.95; 0.78 | 1.06; 1.12 | 0.76; 0.66 |
| NIST running seconds | 1.25; 1.22 | 1.45; 1.12 | 1.38; 1.07 | 1.14; 0.99 |
| NIST spindle temperature | 1.09; 1.19 | 1.22; 0.90 | 1.10; 0.82 | 1.33; 1.09 |
| NIST z position | 1.36; 1.13 | 1.51; 1.06 | 1.32; 0.86 | 0.72; 0.66 |
| `scada`'s status | 0.62; 0.31 | 0.56; 0.30 | 0.96; 1.06 | 1.02; 0.97 |
| `walk` | 1.25; 0.97 | 1.01; 0.67 | 0.48; 0.44 | 0.57; 0.44 |
| All of these | 1.12; 0.93 | 1.04; 0.72 | 1.06; 0.90 | 1.02; 0.89 |
| All, by `lttb-time` | 1.06; 0.88 | 1.01; 0.77 | 1.01; 0.85 | 0.87; 0.74 |
| All, by `m4` | 1.08; 0.96 | 0.96; 0.68 | 0.99; 0.77 | 1.02; 0.80 |

**So warm charts are still slower than in 0.2.0 for many series with AVX-512**: where no sieve helps, by up to 1.3 on a node, and up to 1.6 in the sampler alone.
With AVX2 most are quicker, and counters at 90 days still take 1.3 to 1.35.

| The sampler alone with AVX-512, ns a bucket or window | 1 day | 7 days | 21 days | 90 days |
|---|---|---|---|---|
| `walk`, `lttb` | 77 | 233 | 197 | 286 |
| `walk`, `m4` | 73 | 214 | 324 | 509 |
| `walk`, `mean` | 126 | 321 | 406 | 488 |
| `walk`, `count`, `mean`, `min` and `max` | 141 | 373 | 574 | 829 |
| `arc`, `lttb` | 65 | 345 | 1,171 | 2,166 |

`m4` costs no more than `lttb` up to a week, and 1.6 to 1.8 times as much once `lttb` has a sieve. Four functions cost 1.6 to 1.9 times `m4`, as they do all of its work and then add.
An arc has no sieve, and costs 6 to 8 times the walk from three weeks on.

## Wrong guesses

- **That the searches at a leaf were limited by their instructions.** With twice the lanes they took the same number of samples. About half of them fall in the chain that folds lanes into
  one number, which wider vectors lengthen.
- **That what remained was the format's price alone.** On files of 0.2.0's format, today's code took 1.14 to 1.21 of 0.2.0's time on the ten worst series.
  Finding and opening a leaf takes more steps than it did, and none of them is over a few percent.
- **That half a minute builds every tier.** Counters and sentinels were still being sifted, in the background of the nodes that we measured, and seemed up to 2.6 times slower.
- **That the test of split sums was strict.** A mutant that let the second part be 256 times too fine survived it. Rounding needs hundreds of rests of one sign beside one tiny value,
  which random cases never drew. It is now a seed of `FuzzAddAll`.

Not tried: a trend for counters with uneven times, drawing `m4` from a sieve, and summing only the shorter side of a cut leaf, which the profile prices at 5% of a wide window.
