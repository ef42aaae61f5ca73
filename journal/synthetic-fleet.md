# A fleet that is a function of time
Status: current.

## The problem

Answers over 23 billion points must be checked by a program that cannot hold them, perhaps on another machine than the
one that loaded them. So any range of any series has to come out again, bit for bit, at about 10 ns a point.

## Options

| Option | Verdict |
|---|---|
| A seeded stream for each series, replayed from its start | Not built. Checking the last hour of a year at 100 Hz would replay 3 billion steps |
| A stream with stored checkpoints | Not built. The checkpoints are state to share between machines |
| A hash of (series, tick), plus straight lines between hashed knots at five scales | Used for turbines and the wide fleets: 10.4 and 9.5 ns a point. One tick alone is cheap, which live writes need |
| Blocks of a true random walk, joined by a bridge | Used for `walk`: 6.5 ns a point, but any call computes a whole block of 8,192 |

The comparison with ClickHouse specifies a mean-reverting walk, and both compression and the pyramid's pruning depend on
the signal, so the knots could not stand in for it. A block is 13.7 time constants long. Its two ends are drawn
independently, which ignores a correlation of 1e-6, and the process's exact bridge joins them.

Two checks say that it is the right signal. Over 90 days its mean square change at lags of 1 s and 600 s is within 3% of
theory. And ClickHouse stores it in 1.380 bytes a point, and our disk target rests on 1.38 for that signal.

Other costs, on one core of an AMD EPYC: counter 12.5 ns a point, jitter 7.5, arc 3.8, ramp 2.0, and `sparse` 378,
because it computes 60 readings for each that it keeps. Rendering live line protocol takes 152 ns a point with 60 fields
and 194 ns with one, so 3 million points a second cost about 0.5 cores before HTTP.

## Equal bits everywhere

Go may fuse a multiply and an add on arm64, and on amd64 with `GOAMD64=v3`, which rounds once instead of twice. Every
product that feeds a sum is wrapped in `float64()`, which forbids that. The arm64 assembly still has three fused
instructions, all scalings by a power of two, which are exact. Normal numbers come from a table of 4,096 quantiles rounded
to 2^-16, so their tails end at 3.7 deviations. The arc is a polynomial, since `math.Sin` may differ between machines. A
test fixes a checksum of every fleet. It passes at `GOAMD64` v1 and v3, and on arm64 under QEMU.

## A wrong guess

We expected arithmetic to be the cost. The 100 Hz series first measured 137 ns a point with the same signal that takes 9.5
elsewhere: that one pass appended 8.6 million points to empty slices. The loader now keeps and pre-sizes its buffers.

## How it works in 0.7.0

### The fleets

| `--fleet` | Data |
|---|---|
| `scada` | Turbines of 60 fields and 75 points/s. Decimal, integer and float values, with jitter, counters, stuck values, sentinels and outages |
| `mix` | Devices of 60 sensors at 1 Hz, in ten kinds: `noisy`, `noisy_jittered`, `quantised`, `calculated`, `clamped`, `clamped_jittered`, `stepped`, `stepped_irregular`, `counter_steady` and `counter_wobbling`. `mix_KIND` is 200 series of one kind |
| `mixed` | The rate of `scada`, with each sensor on its own clock and mostly noisy float32. It compresses half as well |
| `plant` | The same rate. Two thirds of its sensors are smooth, periodic or ramp-like, which is the hard case for `lttb` |
| `uneven` | 600 devices of 20 sensors that report from every 10 s to once an hour. 90 days are 1.2 billion points |
| `wide`, `thin` | 2.4 million series at 1.25 Hz, as devices of 60 fields or of one |
| `lines` | Like `wide`, but each line has one timestamp in nanoseconds, up to 20 ms late |
| `tenminute` | 200 statistics of ten minutes, for histories of many years |
| `fast` | One series at 100 Hz |
| `walk` | 200 series at 1 Hz: a mean-reverting random walk with noise, in two decimals |
| `sentinel`, `jitter`, `sparse`, `subnormal` | The walk with 3e38 in one reading of 1,000; up to 20 ms late; with one reading of 60; times 2^-1040 |
| `counter`, `ramp`, `flat`, `arc`, `bits` | Rising integers; a decimal ramp; a constant; a noiseless wave; random bits |
