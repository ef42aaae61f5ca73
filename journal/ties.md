# Keeping ties quick
Status: current.

## The problem

On a ramp every point lies on the line from the anchor to the mean, so floating point proves nothing. A decimal ramp is
worse than an integer one: `k/100` is not what is stored, and the pick is decided by the rounding errors of the stored
values. No shape may cost more than three times the noisy walk.

## Options

Nanoseconds a bucket on the fleet's ramp, with the walk's in brackets. The machine was shared: the first row is the best
of 15 short runs, and the last the 5th percentile of many charts.

| | 1 h | 1 d | 7 d | 90 d |
|---|---|---|---|---|
| Exact sums, then areas modulo 2^64 ("Search the pyramid for LTTB's picks") | 167 (25) | 254 (96) | 861 (528) | 2,960 (1,032) |
| Straightening, and remembering the precision needed | 26 (22) | 74 (59) | 482 (344) | 1,593 (537) |

**Modulo 2^64.** An area needs 100 bits or more, but floating point has already given the top 50. Tied areas can differ
only in their low bits, so wrapping multiplications compare them. This is the general method, and `math/big` is left
for values of very different sizes.

It still needs an exact sum for each bucket, which at 2.4 points a bucket is nearly all of the cost.

**Straightening.** Subtracting a line from all values changes no area. Do that to a window of a ramp, in integers, and
what is left is the rounding errors as small whole numbers. The ordinary vector loop is exact on those, and with indexes
counted downwards it also breaks ties. So ramps, flat lines and the flat parts of steps need one extra pass and no exact
arithmetic at all.

**Remembering.** In the pyramid, a ramp tried a rough mean and a fine one before the exact one, in every bucket. Now a
precision that fails is skipped for a while. Our first rule, 32 buckets after any failure, kept the 14-day walk at the
dearer precision nearly always. The wait now starts at nothing and doubles.

## What is left

At 90 days ramps and arcs cost the sampler 3.0 and 2.9 times the walk. A ramp needs the edge leaves, the exact sums, and
a search of the cut leaves, in every bucket.

## Do the tests see the bounds?

Random data seldom comes near a bound. We broke ten in turn: the underflow term, epsilon, the time sums' error, the
spread, the uneven-time term, a sign in the rough mean, the slack, the small-bucket margin, the hull's "unsure", and the
wrapping unit. `go test ./internal/sampling/sample` failed for each.
