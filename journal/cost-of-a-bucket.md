# What a bucket of a classic chart costs

**Stands.** It goes on from [links-and-arcs](links-and-arcs.md), and replaces [higher-differences](higher-differences.md). A warm mix takes 0.55 of 0.6.1's CPU at 90 days, where 0.4 was wanted.

## The problem

The sampler was four fifths of a warm dashboard, and half of all CPU in the full-size job. A third of its long charts' time there went on leaves that a sieve had to read, one wait each.

The machine was shared, and its speed moved by half. So two programs drew the same 1,500-point charts on one core at once, and each chart counts with its least CPU time. Such a ratio repeats within about 0.05.
Unless noted, figures are with AVX2, which is all that the job's machines have.

## The roofline

A bucket of a noisy signal at 90 days has 5,184 points. Its sieve has 42 blocks, 34 candidates and 15 details for it, in 340 bytes. The bucket uses two of the sums, and one in 16 opens a detail.

| ns a bucket, with AVX-512 | The least with this format | Before | Now |
|---|---|---|---|
| Decoding and checking 180 numbers | 60: about 12 groups at 12 cycles | 114 | 75 |
| Marks and sums | 15 | 65 | 25 |
| The chain of guesses, and their proofs | 30: each pick waits 75 cycles for the last | 78 | 45 |
| Details | 15 | 38 | 30 |
| The ends of runs, surveys, packing and stitching | 30 | 85 | 85 |
| In all | 150 | 380 | 260 to 300 |

The first column is a count of instructions, and the last comes from the shares of a profile. Memory is no limit: with thirty copies of the files the time did not move.

A week has 403 points in a bucket, and no sieve unless they take 800 bytes. Decoding and checking its leaves, and summing them, is about half of the skim's 1 ns a point. No exact chart can skip that, as an edge cuts two leaves in three.

## What each change gave

| Change | Signal | By itself |
|---|---|---|
| A page's marks in one loop of assembly, and the proof inside the chain of guesses | Noisy, quantised, clamped and stepped, at 30 and 90 days, with AVX-512 | 0.76 to 0.89, and 0.66 for steps |
| The AVX2 chain takes buckets of any length. It had left a batch of over 26 days to portable code | Ten-minute series over 20 years | About 0.78, unpaired |
| Running sums in 32 bits, and a shorter chain for a detail's numbers | The same as the first | 0.92 to 0.96 |
| A walk [puts off](../docs/internals/sieve.md#why-the-pick-is-exact) a bucket whose leaf is on the disk | The mix on six nodes with caches of 16 MiB, at 90 and 30 days | 0.88 and 0.95 of the CPU, and 0.85 and 0.89 of the wait |
| | Waits in turn of a clamped, jittered signal | 32 to 5.5, and 49 to 10 |
| [Polynomials](../docs/internals/slice-format.md#polynomials) in place of differences of higher order | Calculated, at 1 and 7 days | 0.86 and 0.76 |
| | Bytes a value: a day's sine; one through zero; two sines | 0.67 to 0.43; 1.38 to 0.94; 1.51 to 1.50 |
| Arcs in batches, cut into eighths, and a polynomial's values only where they are measured | Calculated, at 30 and 90 days | About 0.65 |
| The [periods of a ramp](../docs/internals/error-bound.md#ramps) | Decimal ramp, at 7, 30 and 90 days | 0.22, 0.35 and 0.49 |
| Sieves of magnified values | Subnormal, likewise | 0.23, 0.15 and 0.19. Its tiers take a seventh of the time to build, and its files a quarter more room |
| A skim estimates no leaf that it only passes | Steady counter, at 1 and 7 days | 0.76 and 0.53 |
| A narrow walk multiplies no subnormal key, on which Intel's processors trap | An hour of steps | From 106 ns to 36, unpaired |

## The result

Six nodes of each release ran on three cores, with one device of the mix and 98 days. They answered the same requests in turn, and one answer of each kind was compared. The new build is `5110a7f2`, so this includes its work outside the sampler.
The cells are CPU over 0.6.1's, as the median of three rounds. Rounds differed from that by up to 0.14. A dashboard of one kind has few series, so about 5 ms of its 6 to 30 are the request's own.

| Sensors | 1 day | 7 days | 30 days | 90 days |
|---|---|---|---|---|
| Noisy, 12 | 0.94 | 0.93 | 0.84 | 0.75 |
| Noisy, jittered, 12 | 1.04 | 0.72 | 0.76 | 0.72 |
| Quantised, 10 | 1.00 | 0.93 | 0.86 | 0.82 |
| Calculated, 4 | 1.03 | 0.90 | 0.59 | 0.58 |
| Clamped, 4 | 0.93 | 0.81 | 0.71 | 0.83 |
| Clamped, jittered, 4 | 0.97 | 0.89 | 0.78 | 0.79 |
| Steps, 5 | 0.97 | 0.83 | 0.56 | 0.55 |
| Steps, irregular, 3 | 1.07 | 0.98 | 0.57 | 0.86 |
| Steady counter, 3 | 0.60 | 0.21 | 0.21 | 0.21 |
| Wobbling counter, 3 | 1.02 | 0.91 | 0.99 | 0.91 |
| **All 60** | 0.97 | **0.77** | **0.56** | **0.55** |
| With AVX-512 | 1.03 | 0.77 | 0.57 | 0.64 |
| With caches of 16 MiB | | | 0.56 | 0.41 |
| Target | 1.05 | 0.6 | 0.45 | 0.4 |
| `scada`, whose target is 0.5 at 90 days | 0.99 | 0.92 | 0.78 | **0.68** |

Twenty years of 200 ten-minute series took 754 ms, against 928 at `e0dee513`, and 300 were wanted. That is 0.81, in rounds of 0.77 to 0.92.
The seven real series, in the sampler alone, take 0.97, 0.89 and 0.73 at 7, 30 and 90 days. That is over the earlier sampler on weekly files of version 2.
At 90 days the sampler's dearest signals now take these multiples of a noisy one's time: a decimal ramp 5.3, sentinels 5.0, calculated 3.7, a wobbling counter 3.0 and subnormal values 2.4.

## What stands in the way

- **No step of a long chart is over a quarter.** In the nodes at 90 days, decoding pages is 25%, work outside the sampler 21%, arcs and their leaves 9%, the chain 7%, the pyramid 6% and levels' times 6%. Reaching 0.4 would take two fifths off each step of the sampler.
- **A quantised signal has 120 candidates in a bucket,** since each block's first point on a plateau is the pick for some edge. Only a summary that is read at the edges alone would spare those.
- **Counters, sentinels and the real machine tool** search the pyramid, whose hulls have about 250 points in a bucket.
- **Ten-minute series pay for their 40 pieces.** With a sieve in every long run the time did not move. Hulls are a fifth, and each piece decodes its first page for three questions.

## A last look for local gains

We profiled six real nodes at `357f716c` with AVX2, warm and with 12 MiB of cache, from an hour to 20 years. Allocation, copying and repeated work were not where the time went.

| Share of the nodes' CPU, % | A day | 90 days | 90 days from disk |
|---|---|---|---|
| The dearest function of ours | 9, the skim | 12, unpacking groups | 8, the same |
| All of `memmove` | 1.3 | 3.3 | 3.3 |
| Allocating and collecting, with eight dashboards at once and 40 MiB of cache | 3.4 | | 5.0 |

One case stood out. On a level, all points tie, so each bucket first failed in floating point. It was then straightened or, with uneven times, settled by itself. Now a bucket before a level one is picked by comparisons alone.

| Change | Signal | By itself, in the sampler | All of the mix |
|---|---|---|---|
| Buckets before a level take no arithmetic | An hour: quantised; clamped; clamped and jittered; steps | 0.71; 0.85; 0.50; 0.58 | 0.82 to 0.83 |
| | A day of irregular steps | 0.39 | 0.93 to 0.95 |
| Narrow buckets are counted 16 at a time | An hour | 0.95 to 1.01 | 0.98 |

Those are two pairs of runs, on a seed that we had not tuned to. In the nodes, with JSON and equal answers, five rounds in turn with `357f716c` gave the following. The host was several times overloaded.

| An hour | A day | 7 days | 30 days | 90 days |
|---|---|---|---|---|
| **0.92** (0.90 to 0.94) | **0.95** (0.94 to 1.00) | 1.03 (0.96 to 1.08) | 0.98 (0.94 to 0.99) | 1.00 (0.97 to 1.03) |

So the long ranges' targets stay missed, and no local change will meet them. Two leads remain. Irregular steps at 30 days are decoded whole in 2.0 ms, where their pyramid takes 1.1 ms for three times the points, but the pyramid needs more reads.
And where more tasks wait for the disk than the pool keeps scratch memory for, making that anew is much of what a cold chart allocates.

## Options that lost

| Option | Why |
|---|---|
| Marks and proofs in tight Go: `experiments/lost/marks-in-tight-go.patch` | 0.85 to 1.00. The compiled loops had twice the instructions that we had counted |
| Blocks twice as long | 0.87 to 1.56 in the sampler, and 2.6 times the reads for vague means |
| Keeping any sieve that spares the pyramid | Only irregular steps gained, 0.41 and 0.71. Their files grew by a fifth and their reads doubled, and real nodes gained nothing at 90 days |
| A skim passes all its straight buckets in one loop: `experiments/lost/straight-buckets-in-a-row.patch` | 0.87 for a day of a steady counter, which is the cheapest signal, and 1.00 for the mix |
| Not copying a page's details | 0.98 to 1.01 |
| Details outside their page's checksum | Not built. It would spare 45% of a page's bytes, but on paper each opened detail then waits as long for memory |
| A skim in 16-bit lanes | Not built. By a count of instructions it gives 0.7 on half of the mix, for a second decoder, a second search and their proofs |
| Magnifying a sieve by 2^620, as the search does | Its slopes still underflowed their float32, so it kept far too many points |

## Wrong guesses

- **That the copy of the details was dear.** The profile charged it with the first touch of their bytes.
- **That a batch could measure all that arcs leave at once.** On uneven times it opened two leaves for one, until it took the best first.
- **That a run's first value tells whether all are minute.** A filter's output sticks at a subnormal value while its input is zero, and such a run would have had no sieve.
- **That random curves test the arcs' margins.** Two mutants survived them, as a real curve misses its parabola by more than those margins. Blocks that are exact parabolas catch both.
