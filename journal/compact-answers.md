# A compact answer
Status: current.

## The problem

A dashboard was 4.8 MB as Arrow, and the same 16 bytes a point crossed between nodes. Two thirds of a one-hour dashboard's
CPU was kernel and runtime, and zstd had already lost: 19 ms for 2.9 MB ([answers-on-the-wire](answers-on-the-wire.md)).
The encoding had to cost less than the bytes it saves, which is about 2 ms a dashboard, or 7 ns a point.

## Options

| Option | Verdict |
|---|---|
| The slice file's columns | Not reused. Their headers take about 20 bytes a column, and a patch has four columns in 45 bytes. A public format would also have frozen the stored one. The unpacking loop is shared |
| XOR or varint streams | Not built. They branch on every point, and XOR does badly on decimals |
| Send the index of each pick | Not built. It needs the raw times, which the client lacks |
| **Fixed-width fields in blocks of 256** | Differences from the first number or from the one before, whichever is narrower, over their common divisor |

Picks are nearly random within their buckets, so a time takes about log2 of a bucket's ticks, and entropy coding could save
a bit or two at most. That is why jittered nanoseconds cost 2.5 bytes more than whole seconds at any range.

- **The divisor** is guessed from eight differences. Dividing by multiplying with the inverse maps any non-multiple above
  every true quotient, so the packing loop proves the guess by tracking its largest field. No division runs per point.
- **Sentinels** are what LTTB picks most: at 90 days nearly every other pick of `sentinel` is 3e38. A list of patches, as
  slices have, would cost 10 bytes each. A bitmap and a second column cost one bit, and the fleet comes out smaller than the walk.
  Encoding such a block restarts the vector loop at each one, and takes 18 ns a point.
- **Equal questions must give equal bytes**, whatever the pieces. So only a series of one piece is passed on undecoded.
  Others are decoded and encoded again at the gateway, for about 4 ns a point.

| Encoder, on the walk | ns a point | Decoding |
|---|---|---|
| Portable | 8.7 | 4.7 |
| AVX2, with packing in scalar BMI2 | 4.2 | 2.9 |
| AVX-512 | 1.7 | 2.4 |

Those are from `BenchmarkTiers` on a busy machine. The first version had only AVX-512. On a machine without it the portable
loops were then 15% of a one-hour dashboard, which is how the AVX2 ones came to be written.

On 32 idle cores with AVX2, 200 series of an hour cost 21 ms of CPU as compact, 27 as Arrow and 36 as JSON, against 95 for
ClickHouse's cheapest plan and 135 for its usual one. A day cost 65, 69 and 74, against 649.

## What it did not fix

An open of an hour is now mostly the walk itself: 27% in `walk512`, whose buckets of two or three points each wait for the
pick before, against 14% in system calls and futexes, and 3% in the encoder. [short-charts](short-charts.md) goes on from there.

Twenty panels cost about 0.9 ms a request more than one, in HTTP, the cut, two calls and waking threads. No part of that is over
a tenth. They cost 1.6 times one request at an hour, 1.36 at a day and 1.05 at a week. A ratio of 1.4 at an hour needs about
0.3 ms, which is less than the calls take. It would need requests at one gateway to share their rounds, and panels that go to
different gateways would still not.

## Sizes in release 0.3.0

Bytes a point for `lttb` to 1,500 points, against Arrow's 16, from
`go test ./internal/format/compact -run '^$' -bench .`:

| Data | 1 hour | 1 day | Longer |
|---|---|---|---|
| `walk` | 1.4 | 2.3 | 3.3 at 90 days |
| `sentinel` | 1.5 | 2.4 | 2.5 at 90 days |
| `jitter`, with times to the nanosecond | 3.9 | 4.8 | 5.8 at 90 days |
| `scada` | 2.0 | 3.6 | 4.3 at 7 days |
| `mixed` | 3.4 | 4.4 | 5.1 at 7 days |
| Random bits | 8.3 | 9.0 | 9.8 at 90 days |
| Four real series of a weather station | | | 2.6 to 3.1, over days to years |
| Three of a machine tool | | | 4.2 to 6.2, likewise |
