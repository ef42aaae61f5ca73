# Which loops keep an AVX-512 twin

Status: current.

## The problem

Twenty-two loops had a portable form, an AVX2 form and an AVX-512 form. Nobody had measured the last ones alone, and each is a second copy of an error bound's arithmetic.

## How we measured

The same cluster was profiled with AVX-512, and then with `GODEBUG=cpu.avx512vbmi=off`, on a busy AMD EPYC. A loop's gain is the difference between its two shares, after scaling both profiles by the time
in all other code. That cancels the machine's noise, which is larger than any of these gains. It repeats within about a point.

Whole dashboards were `walk` at 1 hour, 1 day and 7 days, `scada` at 1, 7 and 90 days, and `m4` at 7 days. Six other shapes were measured in the sampler alone, which is about 80% of their dashboards.

| Loop | Greatest gain, % of a dashboard | Greatest in the sampler | Kept |
|---|---|---|---|
| `groups` | 8.9, `m4`; 5.2, `walk` at 7 days | 12, counter | Yes |
| `skim` | 7.2, `walk` at 7 days | 8.2, counter | Yes |
| `corners` | 7.1, `m4` | | Yes |
| `coarsen` | 6.0, `m4` | 6.3, jitter | Yes |
| `walk` | 2.2 | 10.5, sentinels at 7 days | Yes |
| `unpack` | 0.7 | 7.7, random bits | Yes |
| `find` | 0.6 | 7.2, sentinels at 90 days | Yes |
| `checksum` | 2.0 | 6.2, random bits | Yes |
| `guess` | 0.1 | 6.0, counter at 90 days | Yes, narrowly |
| `pack` | 3.2, `walk` at 1 hour | 1.8 | No |
| `listNear` | 0 | 2.2 | No |
| `accumulate`, `spreads` | 1.2, 1.0 | 1.3, 1.2 | No |
| `binade`, `decimals`, `extremes`, `index`, `moments`, `ranks`, `rivals`, `singles` | 0.1 | 1.8 | No |

The twelve took 600 lines, and `e5731ea` is the last commit that has them. Four of them also write slices. Without them `BenchmarkBuilder` was within 4% on four shapes, and the fifth moved by more between runs than between builds.
Together they were worth about 4% of a one-hour dashboard, and 2% of a 90-day one.

The loop for a ramp's residuals has no AVX2 form, and stays: it is 40% of a ramp's short charts. So do the three that only write slices, which we did not measure.

## Other aids that we tried to remove

Each cell is the sampler's time without the aid over that with it, with both builds on one core, for 15 series.

| Without | 1 day | 7 days | Kept |
|---|---|---|---|
| Skims of uneven times | up to 1.29 | up to 1.29 | Yes |
| Settling a doubtful bucket inside a skim | up to 1.16 | up to 1.13 | Yes |
| Edges that stay times, for `lttb-time` | A 90-day series of `mixed` reads 14.7 MB in 372 reads, not 2.5 in 64 | | Yes |
