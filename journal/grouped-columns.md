# Smaller leaves: groups of 16, and steps
Status: current.

## The problem

Up to about two weeks a chart reads nearly every leaf, so bytes a point are its cold cost. And tiers had added 0.2 to 0.4 bytes a point,
which put `scada` above 0.2.0. [One width for a whole leaf](slice-encoding.md) wastes bits in three ways. A walk strays far from any line, though each step is small.
One lost reading shifts all later times by a period, which took 15 ms of jitter from 4 bits to 10. And one spike or clipped stretch sets the width for 256 points.

## What ClickHouse takes

Bytes a point for a week of one `mixed` turbine, each sensor in a table of its own. All codecs are followed by ZSTD(1), unless noted.

| Times: Delta | DoubleDelta | Delta, ZSTD(3) | Values: ALP | none | Delta | Gorilla | FPC | the best for each sensor |
|---|---|---|---|---|---|---|---|---|
| 1.19 | 1.60 | 1.11 | 3.02 | 2.68 | 2.60 | 2.71 | 3.13 | 2.21 |

So one table takes 3.71 at best, and a table for each sensor 3.31. The walk takes 1.38, with ALP.

## Options

| Option | Verdict |
|---|---|
| Steps from the point eight before, which one vector addition undoes | On paper 1.5 bits a point worse than plain steps on a walk. Not built |
| Steps laid out across lanes, with a transposition | As many shuffles as a running sum, and a spike would widen every vector. Not built |
| One width, and a list of exceptions | A running sum must have them in place first, so a scalar pass comes between two vector ones. Does nothing for stuck stretches. Not built |
| Entropy coding | The walk's steps hold 7.05 bits and we store 7.6. Not worth a serial decoder |
| A dictionary for each leaf | Would take the windings' 12-bit readings from 2.0 to about 0.6 bytes, 2% of the fleet. Not built |
| **A width for each 16 fields, direct or stepwise, whichever is smaller** | One vector of 32-bit lanes is one group. Widths skip 27 and 29 to 31, so that no field straddles five bytes |

With it came a mode for float32 bits, which keeps them in 32-bit lanes across zero, and pages without places where times are even.
Columns that do not fit 32 bits stay plain: full float64 values, and microsecond times with a gap of over half an hour.

## Sizes

A week of one device, or the whole real series. Pyramid, sums and table are included.

| Bytes a point | Format 1 | Format 2 | Of which leaves | With tiers | ClickHouse, best codecs for that row |
|---|---|---|---|---|---|
| Walk | 1.62 | 1.31 | 1.05 | 1.55 | 1.38 |
| `scada` | 1.56 | 1.32 | 1.06 | 1.51 | |
| `mixed` | 3.20 | 2.81 | 2.42 | 3.19 | 3.71 |
| Air pressure | 1.29 | 0.80 | 0.47 | 0.81 | 0.86 |
| Air temperature | 1.44 | 0.85 | 0.49 | 1.22 | 0.84 |
| Wind direction | 0.98 | 0.85 | 0.61 | 0.86 | 0.41 |
| Coarse wind speed | 1.19 | 0.97 | 0.68 | 0.98 | 0.57 |
| A machine's counter | 3.28 | 1.98 | 1.60 | 1.99 | 1.04 |
| Its spindle's temperature | 3.36 | 2.89 | 2.64 | 2.90 | 2.18 |
| Its position | 5.55 | 4.28 | 3.79 | 4.29 | 4.92 |

ClickHouse wins where a few values or intervals keep coming back, as ZSTD has a dictionary in effect.

## What it costs

We expected a running sum to cost 12 ns a leaf. It costs about 30. Medians on a busy Zen 5, in ns for 256 numbers, call included:

| Plain decimals | Direct | Stepwise | Stepwise float32 | Plain times | Direct times |
|---|---|---|---|---|---|
| 53 | 55 | 81 | 68 | 44 | 47 |

The first version decoded to 32 bits and widened in a second pass, and a week's chart went from 233 to 293 ns a bucket. Fusing the passes
gained nothing by itself. Unrolling eight groups, and making floats with one shuffle instead of an extraction and a conversion, gained a little.
The rest came back by [not widening at all](skimming.md), and by locating neighbouring leaves together.

**A search of the pyramid is still slower**: 465 ns a bucket against 416 at 90 days on the walk, in a run without a tier. We tried keeping summaries plain.
Over six sensors with tiers that took 2.6% more disk, and 10 to 12% more bytes read at 30 and 90 days. Its times were 287 and 414 ns a bucket, against 326 and 454 grouped,
and 325 and 447 with leaves plain too. The last should have been the fastest, so the differences are within that day's noise, and we kept the bytes.

The writer tries four packings for each column, and was 30% slower until its passes became vector loops. Now it is as fast as before.

## Sizes in release 0.3.0

Bytes a point, everything but [tiers](../docs/internals/sieve.md) included, from `go test ./internal/sampling/sample -run '^$' -bench 'Chart/./lttb/1h'` and
`go test ./internal/format/slice -run '^$' -bench ShortRuns`. The data is at 1 Hz.

| Data | Bytes |
|---|---|
| Noisy walk, two decimals | 1.31 |
| The same with 20 ms of jitter | 3.38 |
| The same in runs of 100 points; of 10 | 1.66; 7.92 |
| Noisy walk, float32 | 2.80 |
| Integer counter | 0.68 |
| Flat line; decimal ramp | 0.22; 0.28 |
| Smooth float64 arc | 5.44 |
| Random bits | 9.50 |
