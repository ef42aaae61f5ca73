# What a dashboard costs, beside 0.6.1

The builds ran at once on six nodes each, which shared three cores of a busy host, and answered the same requests in turn. Cells are the new build's share of 0.6.1's: the median of five rounds, with their range.
The new build also has this release's changes to the sampler.

## Long charts from disk

One device of `mix`, which is 60 series, with 97 days of history up to the present. So most runs are still weekly. Each node had 12 MiB of cache, and AVX-512 was off. One answer of each range was equal in both builds.

| | CPU | Its ms | Bytes | Reads |
|---|---|---|---|---|
| 90 days | **0.43** (0.42 to 0.47) | 201 | 0.23 | 0.31 |
| 30 days | **0.58** (0.48 to 0.61) | 132 | 0.27 | 0.47 |
| 7 days | **0.79** (0.78 to 0.84) | 82 | **1.18** | **1.26** |
| Target at 90; 30; 7 days | 0.4; 0.45; 0.6 | | 0.37 | 0.4 |

The cache flatters the bytes and reads of 90 days, since it holds about half of the new sieves, and far less of what 0.6.1 reads.
The build from before [this work on the cache](../own-cache.md#read-ahead-that-the-cache-cannot-hold) and on the sampler had 0.51, 0.68 and 1.00 of the CPU, with AVX-512.

The limit for 90 days is about 130 ms: a warm chart's 110, and 20 for moving 88 MB in full trips. What stands between is 500 waits, and the sampler's first touch of each byte.

### Why a week reads more

It asks for less, but finds less of that in the caches. These are four weeks of each sensor but the steady counters, from the newest 15 days, each on freshly started nodes with room for all that it read.

| | Reads | MB |
|---|---|---|
| 0.6.1 | 420 to 470 | 39 to 41 |
| `357f716c` | 310 to 380 | 30 to 31 |

With 12 MiB on each node, weeks of those days then read 16 to 17 MB in 0.6.1, and 18 to 21 now. In 0.6.1 all six nodes read, since weeks alternate between holders. Now weeks share their holders, and three nodes read 99% of the bytes, so half as much cache serves them.
That is the price of spans for a single device. We expect a fleet's spans to even it out, but did not measure that. Nothing was changed.

## Short ones, warm

| | An hour | A day |
|---|---|---|
| `lttb` of that device, AVX-512 off | 0.94 (0.90 to 1.00) | 0.89 (0.79 to 1.04) |
| The same as JSON | 0.77 (0.68 to 0.84) | |
| `lttb` of 200 series of four devices | 0.80 (0.71 to 0.96) | 0.99 (0.92 to 1.04) |
| The grid | 0.86 (0.81 to 0.93) | 1.03 (0.97 to 1.06) |
| Means and maxima of 1,440 windows | 1.02 (1.00 to 1.05) | 1.02 (1.01 to 1.03) |
| Last values | 1.01 (0.94 to 1.16) | 0.98 (0.96 to 1.03) |

JSON adds 2.7 ms to that hour, where it added 5.4. That is a difference of medians that were not taken in turn with each other.
The last four rows are by `experiments/compare/builds --fleet mix --devices 4 --history 2d`, with AVX-512 and a somewhat earlier build. It still guessed each edge's leaf by itself, which was a sixth of an aggregate's profile on runs with tiers. All their answers were checked. Live data was not measured.
