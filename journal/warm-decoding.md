# Winning back what grouped columns cost a warm chart

## The problem

After [warm-charts](warm-charts.md), many series still took more CPU than in 0.2.0, and most of all with AVX2, which had none of the sieves' vector loops.
A counter took 2.0 times as long at a day and 2.1 at 90 days, and a state signal 1.2 to 1.3 times from three weeks on.

We measured as before: the thread's CPU time for the whole protocol on mapped weekly files, flushed from the processor's caches, the least of 4 to 12 tries at four ranges.
Both programs ran at once on one core of a busy EPYC. One cell repeats within about 10%, and a mean over ten series within 2%.
Real series were sped up to about 1 Hz and repeated, as `experiments/cold -retime` does.

The time now includes packing the picks, some 15 ns a bucket, which 0.2.0 did not do: it paid more to send them. That is most of the difference at a day, so
[whole nodes](#the-result) are the fairer measure there.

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
| Exact sums add values in two parts that floating point does not round | A sum went value by value wherever a signal crossed zero or a power of two. Means of six real series took 0.3 to 0.75 of the time, and the walk's did not change |
| A rank looks at the heads of neighbouring leaves before it decodes one, decodes no values, and does not guess by the last step where steps vary | A machine tool's series come in bursts, so each edge decoded several wrong leaves. Two of them took 0.67 to 0.9 from three weeks on, under `lttb-time` and `m4`. Cold bytes and reads did not rise |
| Uneven buckets of over 600 points go to the pyramid | 0.83 to 0.94 at those sizes |
| Windows of up to 560 points are decoded together, and each is summed and searched in one piece | Each had been two or three stretches. 0.6 to 0.8 up to a week |

[error-bound.md](../docs/error-bound.md) has the proofs. The last three need none, as they change only what is decoded.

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

Counters, ramps and series with many ties still take longer than in 0.2.0 with AVX-512.

## Wrong guesses

- **That the searches at a leaf were limited by their instructions.** With twice the lanes they took the same number of samples. About half of them fall in the chain that folds lanes into
  one number, which wider vectors lengthen.
- **That what remained was the format's price alone.** On files of 0.2.0's format, today's code took 1.14 to 1.21 of 0.2.0's time on the ten worst series.
  Finding and opening a leaf takes more steps than it did, and none of them is over 3%.
- **That the test of split sums was strict.** A mutant that let the second part be 256 times too fine survived it. Rounding needs hundreds of rests of one sign beside one tiny value,
  which random cases never drew. It is now a seed of `FuzzAddAll`.

Not tried: a trend for counters with uneven times, drawing `m4` from a sieve, and summing only the shorter side of a cut leaf, which the profile prices at 5% of a wide window.
