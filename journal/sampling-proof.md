# Where the proof of a pick is made
Status: current.

## The problem

LTTB does not merge, and raw points are too many to move. The first idea was that shards send M4, the query node runs LTTB
on it, and whatever it cannot prove is gathered raw. That is exact by construction. The open question was how often it gathers.

## What was built

`experiments/twostage` is that idea, literally. Each of 13 shards sends the M4 points, count and exact sums of its share of each LTTB
bucket. The query node accepts a pick if no corner of any box could beat it. It is generous to the idea: boxes are narrowed to the
times of the points not sent, and only the shard whose box fails is gathered. Its result equals the reference on every signal.
The input is 90 days at 1 Hz (124 MB raw), to 1,500 points.

| Signal | Picks right: LTTB on each shard | Picks right: M4, then LTTB | Proved by one box | M4 sent, MB | Gathered, MB |
|---|---|---|---|---|---|
| wind speed | 50% | 43% | 0.1% | 0.14 | 123.5 |
| winding temperature | 45% | 42% | 0.4% | 0.14 | 123.2 |
| vibration | 18% | 19% | 0.1% | 0.14 | 123.6 |
| status steps | 39% | 38% | 22% | 0.12 | 96.6 |
| energy counter | 45% | 0.3% | 0% | 0.09 | 124.0 |
| noisy walk | 43% | 38% | 0.5% | 0.14 | 123.4 |
| the same with 3e38 sentinels | 16% | 12% | 30% | 0.16 | 86.4 |
| ramp | 0.7% | 0.1% | 0.1% | 0.09 | 124.3 |
| arc | 0.1% | 0.1% | 0% | 0.10 | 124.4 |
| random bits | 49% | 48% | 0.1% | 0.60 | 124.1 |
| flat | 0.2% | 0.2% | 100% | 0.09 | 0 |

One series already gathers twice the budget of a whole dashboard. The proof fails because area is measured from a sloping line, and
the box's corner on that slope is nearly always beyond every real point.

## The choice

Keep the proof and move it. The same test runs on the holder, on ever smaller blocks of a stored pyramid, so a failed proof
reads a few local blocks and not a bucket over the network. The gateway then needs no M4 at all for LTTB, only picks, counts and edge
sums: 27-30 kB a series over the same 13 slices (`experiments/anchors`). That is 4,000 times less than the two-stage sampler moved, and
a fifth of its M4 stage alone. The price is that a shard needs its anchor: see [unknown-anchor.md](unknown-anchor.md).

## The reference

Every path is held to `internal/sampling/reference`. Plain `big.Rat` would pay a GCD for each point. Multiplying the area by the next bucket's count, and all
values by one power of two, leaves only integers. A test holds that form to real fractions, since a wrong reference would hide everything.

## Wrong guesses

- We expected steps to be the box's good case, and an early trial on another step signal had 83% proved. The fleet's status signal gives 22%.
- Our first counterexample (0 0 0 1 1 2 4) defeats M4 of LTTB's bucket, but not M4 of three pixel columns, which happens to keep the pick.
  The twelve points in `docs/internals/exactness.md` came from a search for one series that defeats all three first stages.
