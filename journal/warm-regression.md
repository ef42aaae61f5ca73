# Why a warm classic dashboard costs more than in 0.3.0

Status: current. It goes on from [classic-costs](classic-costs.md). [warm-causes](warm-causes.md) finds the rest of the gap, and changes when a run is copied.

## The problem

With everything in memory, 200 `scada` series took up to 26% more CPU than in 0.3.0, and we wanted them to take half. **We found several causes and mended three, but on the idle host the gap did not close.**
Under load with full caches the two releases are level. One dashboard at a time, 90 days still cost a quarter more.

Profiles are from `perf` on six nodes, on a machine of 8 cores, scaled to ms a dashboard. Two builds of the sampler alone ran the loop of `experiments/cold` at once on one core, and we took the least of many tries.
Their ratio repeats within about 2%. Whole nodes repeat within 10 to 20%, so no gain under that shows in them.

## The causes

| Cause | Its share of a profile | Now |
|---|---|---|
| The [cache](own-cache.md) grows while it copies from the page cache. Nearly all of that is the first touch of memory, and the copy is a twentieth | 9% under load half a minute after a start, and up to 22% of a day's dashboards | Left. A process pays it once for each byte of its cache |
| Gateways copied whole weeks of runs. A pick earned 16 bytes where it moves about 4, and runs that did not all fit replaced each other for ever. 0.3.0 does the same, but a copy now also fills the holder's cache | 6 to 11% of the `walk`'s dashboards | 0.6% of `scada`'s under load. A popular day is copied after about 30 looks, not 8 |
| The first and last pages of a sieve lie partly in their neighbours' reads, and each task allocated a buffer to join them | 4% at 90 days, and the collector's work | The buffer is reused, and the copy stays |
| Finding and pinning the cache's extents | 4 to 5% at 90 days, where asking the kernel took 2.5% | Left |
| Picks were packed by scalar code once the AVX-512 loop had gone | 5% of an hour | An AVX2 loop: 0.92 of the sampler's time |
| Larger pages of sieves, and fewer AVX-512 loops | 5% of the sampler at 90 days | Left, for the reads that they spare |
| Wide requests no longer probe whether walks meet, so a zig-zag or a ramp is walked twice | 4% of `scada`'s sampler at 90 days, and 1.5 to 2 times on those series | Left, for the rounds that it spares |

The rows that are left and apply there come to about 15% at 90 days, and we measured 27% with full caches. We did not find the rest. One suspect is the second row's cure: 0.3.0 soon copies small series whole, and then draws them in one piece.

## The roofline

The sampler is bound by instructions and not by memory. Flushing its bytes from the processor's caches, or prefetching nothing, changed it by about 2%, while a busy twin on the same core doubled it.

| 200 series of the `walk`, AVX2, CPU ms | 1 hour | 7 days | 90 days |
|---|---|---|---|
| The walk over buckets, with its decoding | 6.5 | 160 | 175 |
| The whole dashboard | 19 | 227 | 305 |
| What the target beside ClickHouse allows | 14 | 122 | 186 |

So a week is out of reach of the skim even if all else were free, and 90 days nearly so. A leaf takes about 1,700 operations: 560 to decode, 220 to convert, 380 to search, 110 for its checksum and 400 in Go.
We see no way below about 1,150 in this format. An hour is the only range where the rest of the system is the larger part, and no piece of that is over an eighth.

## Designs that we measured

Each cell is the sampler's time with the change over that without it.

| Design | Result | Kept |
|---|---|---|
| Skim the even stretches of a run with dropouts by counting | 0.97 of `scada` at a day and a week, and 0.8 of its counters at a week | Yes |
| A week's sieve for the `walk` | 0.72 at 7 days and 0.54 at 14, for 27% more disk. With blocks twice as long, 0.73 and 0.48 for 28% | No. It would still miss the target, and history is larger than memory |
| Slices of two weeks, or four | 0.87 and 0.81 at 90 days | No. `--slice` already offers it, and a chart then spreads over fewer nodes |
| Profile-guided optimization | 0.95 at a week, and 0.98 or more elsewhere | No |
| No checksum of leaves, to see the most that verifying once could give | 0.91 at a week, 0.95 at a day | No |
| A sieve's running sums added up in 32 bits, and widened only at edges | 0.98 at 90 days | No |
| A proof of batches without moving the sums, and sums without a call | 0.99 | No |
| One chain of CRC for short leaves | 1.02 | No |
| Twice as many leaves in a skim; other distances and hints for prefetching | 0.99 to 1.03 | No |
| On whole nodes: stacks grown at once, scratch memory from a stack, and a quarter as many threads | Within the noise | No |

## The result

An idle 32-core AMD EPYC with AVX2, at `ac26d09`, beside 0.3.0 with its deadlock mended (`2325941`). Cells are medians of three alternating runs, with the range. No request failed, and all 652 checked series were exact.
"Full" is after 8 more seconds of weeks by `m4`, at 70 a second.

| `scada`, CPU ms | 0.3.0 | Now, 15 s after a start | 0.3.0, full | Now, full |
|---|---|---|---|---|
| 200 series of 1 hour | 19.7 (18.5-19.9) | 21.2 (19.1-21.7) | 18.4 (17.4-19.3) | **20.7** (20.5-21.5) |
| 1 day | 54 (54-58) | 61 (53-63) | 56 (53-59) | **60** (59-64) |
| 7 days | 164 (156-169) | 181 (157-181) | 174 (162-176) | 169 (141-173) |
| 30 days | 222 (213-228) | **263** (249-270) | 216 (203-221) | 245 (220-246) |
| 90 days | 329 (322-334) | **410** (364-419) | 300 (291-311) | **381** (316-383) |
| 700 users and a burst | 38 (36-45) | 42 (41-43) | 36 (29-39) | 35 (32-39) |
| Their p99 wait | 104 (95-112) | 89 (86-102) | 88 (80-100) | 78 (70-82) |

| The `walk` with 90 days of history, CPU ms | 1 hour | 1 day | 7 days | 90 days |
|---|---|---|---|---|
| ClickHouse 26.7.2.1 | 110 | 681 | 4,286 | 46,411 |
| `lttb`, compact | 18.6 | 52.5 | 227 | 305 |
| The ratio; its target | 5.9; 8 | 13.0; 20 | 18.9; 35 | 152; 250 |

The ratios at a day, a week and 90 days are below 0.3.0's, which were 15, 21 and 172 on another day's host.

One node with 20 series and AVX-512, at `fcb0ba1`. Cells are its CPU over that of 0.2.0, which ran at the same time, as medians of three.

| Shape | 1 hour | 1 day | 7 days | 21 days | 30 days | 90 days |
|---|---|---|---|---|---|---|
| `walk` | 0.70 | 0.89 | 0.93 | 0.59 | 0.67 | 0.65 |
| `jitter` | 0.71 | 0.91 | 0.74 | 0.62 | 0.75 | 0.76 |
| `flat` | 0.64 | 0.57 | 0.37 | 0.72 | 0.78 | 0.89 |
| `sparse` | 0.91 | 0.77 | 0.84 | 0.93 | 0.98 | 1.12 |
| `counter` | 0.76 | 1.01 | 1.02 | 1.24 | 1.28 | 1.34 |
| `sentinel` | 0.67 | 1.05 | 1.23 | 1.30 | 1.25 | 1.37 |
| `arc` | 0.76 | 0.95 | 1.11 | 0.97 | 1.04 | 1.39 |
| `ramp` | 0.70 | 0.94 | 1.06 | 1.37 | 1.41 | 1.43 |
| `bits` | 0.81 | 0.99 | 1.08 | 1.28 | 1.37 | 1.55 |

The seven real series, in the sampler alone, take 0.8 to 1.6 of 0.2.0's time with AVX-512, and 0.7 to 1.4 with AVX2. Their profiles differ mainly in decoding grouped columns, as [before](warm-decoding.md).

## Wrong guesses

- **That a share of a profile is what removing it gains.** The sums of a sieve were 7% of the samples and gave 2%, and the batches' proofs 5% and gave 1%. Only the vector loop for packing gave what its share promised.
- **That the comparisons warmed the nodes.** They stopped once the disk was idle, while the nodes were still copying from the page cache. They now wait until the nodes stop growing.
- **That mending what the profiles showed would close the gap.** The three causes were under a tenth together on `scada`, and other changes of the same day took that back.
