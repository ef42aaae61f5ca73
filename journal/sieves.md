# A summary that answers a long chart without its leaves
Status: current. [building-tiers](building-tiers.md) and [classic-costs](classic-costs.md) change how they are built, and add one for a week.

## The problem

With history on disk, one series of `scada` over 90 days read 4.1 MB in 424 reads, and one of `mixed` 6.2 MB in 822. A disk of 16,000 reads and
500 MiB a second makes a read cost as much as 32 KB, so four fifths of that time was reads: a leaf of 330 bytes wherever an edge cut a
node, its offset, the exact sums, and the survey. **Disk time** below is bytes plus 32 KB a read.

Figures are for one series to 1,500 points, from `go run ./experiments/cold`, which runs the whole protocol on weekly files and counts in pages of
4 KiB. They leave out the files' directories. The figures for 0.2.0 come from the same program on its sampler, with each fault counted as a read and each
read-ahead as one for every 512 KiB, which flatters it. The machine's load was 20 to 80 on 32 cores. So bytes and reads are exact, and times are the
quickest of nine tries and still move by a fifth.

## The roofline

A 90-day chart has 14 runs, so at least 14 reads. It must also hold each pick's time and value, whichever point that turns out to be. On a random walk the pick
lies within a sixteenth of the bucket from a given edge about one time in six, by the arcsine law, and some `sqrt(B)` points in every `B` can win for some place of the edge. At
2 to 5 bytes each that is 0.5 to 1.5 MB a series. Scanning is 10 to 25 MB.

## What we started from

A prototype kept, for each size of bucket and a guessed range of slopes, every point that could win, and thinned those to a fixed budget in
cells. It took the walk to 600 KB in 48 reads without the survey. It did badly on counters (2.4 MB, 425 reads), arcs (40 MB, 1,515), sentinels and ties, had no
`lttb-time`, and was no quicker warm.

## The design

| Choice | Instead of | Why |
|---|---|---|
| Candidates for whole blocks, and a *detail* for each block, side and edge | One list under a budget | A search looks at about 30 candidates, and seldom decodes a detail. And each detail can be judged alone |
| The writer draws trial charts from a thinned copy, and keeps a detail if its chance of winning pays for its bytes | A budget | Most points that *can* win never do. Where ties or counters make edges win often, the same rule stores whole blocks |
| Flat stretches are ordinary details, whose streams are all zero | A second mechanism that makes points up | It also works with jittered times, where each point's time has to be stored |
| A sentinel's block has its sum apart | One quantum for the page | One 3e38 blurred every mean in its page |
| Sizes by time: 400 s, and 20, 60 and 180 minutes | Powers of two in points | Fast and slow sensors are charted over the same ranges. On paper, steps of three take a third less room than steps of two |
| A bucket is served by its points *or* its time | Points only | Under `lttb-time` a deadband sensor's buckets vary in count |
| Edges may stay times, with a bound on their rank | Ranks first | A rank on jittered times is a leaf. That is up to 1,500 reads |
| The survey stays exact, and its leaves and sums lie just after the sieve | A survey in intervals | No new round, and no doubt that spans nodes. It costs about 1.5 buckets of leaves for each run, which we reckon at a fifth of the bytes |
| A guide to the leaves beside the sieve | The run's table | A miss is one read, not three |
| The tier is added to a finished file | Building it with the leaves | Seals and bulk writes pay nothing, and the writer can try the real reader on it |

## Steps, and what each gave

`scada`, KB / reads:

| | 30 days | 90 days |
|---|---|---|
| 0.2.0 | 3,032 / 157 | 4,053 / 424 |
| First version: commit "Give long runs a tier of sieves, in slice format 2" | 1,227 / 21 | 1,499 / 53 |
| A copy of the first leaves after the 20-minute sieve; smaller pages; streaming by disk time | 1,019 / 16 | 1,672 / 31 |
| Room for 24 candidates a block, not 5; 14 to 28 blocks a bucket | 864 / 16 | 1,211 / 30 |
| With the smaller columns of format 2 | 815 / 14 | 1,141 / 28 |

Only one sieve can lie next to the leaves. The other was first read through it, which was a quarter of the bytes at 30 days. The copy takes about 2% of the disk.

Parameters, as the mean of 24 sensors of both fleets at 90 days. The first row is price 3, prior 0.2, margin 0.15, and 11 to 22 blocks.

| Change | Tier, MB in 14 weeks | KB | Reads | Misses at an edge; of the mean |
|---|---|---|---|---|
| None | 3.16 | 1,353 | 35 | 8.7; 9.1 |
| A byte of detail must save 2 | 3.51 | 1,430 | 32 | 4.8; 9.2 |
| 4.5 | 2.85 | 1,292 | 41 | 15.6; 9.1 |
| Prior 0.08 | 2.95 | 1,299 | 36 | 11.0; 9.2 |
| Slopes' margin 0.07 | 3.09 | 1,326 | 35 | 8.4; 9.1 |
| 9 to 18 blocks | 2.98 | 1,348 | 36 | 8.8; 10.2 |
| **14 to 28 blocks** | 3.24 | 1,309 | 29 | 8.6; 3.7 |

On eight other sensors, prices of 3, 6, 12 and 24 gave 35, 47, 71 and 106 reads for 1,271, 1,197, 1,203 and 1,290 KB: past 6, the misses' own bytes undo the saving. We took price 3,
prior 0.15 and margin 0.1.

## The result

KB / reads, 0.2.0 and then now:

| | 1 day | 7 days | 30 days | 90 days |
|---|---|---|---|---|
| `scada` | 168 / 9; 135 / 3 | 858 / 48; 535 / 7 | 3,032 / 157; 815 / 14 | 4,053 / 424; 1,141 / 28 |
| with `lttb-time` and gaps | 173 / 29; 143 / 4 | 973 / 165; 536 / 8 | 3,532 / 647; 827 / 19 | 6,133 / 1,245; 1,176 / 38 |
| `mixed` | 342 / 13; 273 / 3 | 2,034 / 63; 1,262 / 11 | 5,017 / 189; 1,541 / 23 | 6,246 / 822; **2,516** / 50 |
| with `lttb-time` and gaps | 344 / 84; 274 / 3 | 2,233 / 509; 1,268 / 12 | 6,467 / 1,285; 1,611 / 34 | 10,350 / 2,075; 2,642 / 65 |

We wanted a third of the bytes and a sixth of the reads. `mixed` at 90 days misses the bytes, at 1/2.5, with a sixteenth of the reads and an eighth of the disk time. A few of its
sensors stream all their leaves, which is more bytes than 0.2.0 read and far less time.

| 90 days | 0.2.0 | Now | |
|---|---|---|---|
| Walk | 3,170 / 309 | 730 / 21 | |
| Counter | 3,317 / 350 | 2,370 / 31 | Its details are nearly whole blocks |
| Arc | 18,056 / 3,946 | 41,254 / 309 | No sieve; streamed |
| Ramp | 2,746 / 306 | 2,400 / 21 | Likewise |
| Walk with 3e38 in one reading of 1,000 | 6,428 / 1,108 | 10,027 / 87 | Likewise |
| `scada`'s brake pressure: one in 50,000 | 5,894 / 858 | 4,139 / 289 | On either side of a sentinel the pick is a bucket's first or last point |
| `mixed`'s 16-point vane | 4,701 / 740 | 1,523 / 35 | |
| Its anemometer, often at 0 | 5,545 / 948 | 2,451 / 60 | |
| Its pitch, clipped at 0 | 8,583 / 762 | 3,676 / 140 | A flat stretch's edge point has a jittered time, which must be stored or read |
| Its status | 3,645 / 687 | 5,745 / 32 | The same, everywhere |

No sensor of either fleet, no shape and no real series takes more disk time than before, at any of the four ranges.

With tiers and the smaller columns a copy takes 1.54 bytes a point on the walk, against 1.62 before, and 3.2 on `mixed`, as before. The tiers are 0.23 and 0.37 of that.
Building them takes 130 to 300 ns a point on the busy machine, spread evenly over the trial charts, the choice of points and the coding. That is several times the rest of a merge, so the merges of a running backfill skip it.

## Real series

At their own pace the seven real series have a few thousand points a week, so most runs get no tier and are one read. 90 days went from 217 KB in 28 reads to 177 in 11. To try the
sieve on their values we sped them up to about 1 Hz and repeated them (`-retime`): 5,286 KB in 467 reads became 2,551 in 34.

That found a fault that the fleets hid. With `lttb-time` about 150 buckets in 1,500 had a slope outside the stored range, because the trial charts had equal counts, and these series come in bursts.
Irregular runs now get trials by time too, which left 2 to 5 on the weather series and 44 to 73 on the machine tool's. For the rest, a walk that keeps missing streams the remaining leaves: the worst went from 519 reads to 222.

## `m4`

Every column needs the leaf at its edge. So its floor is the lesser of streaming the leaves and one read of 4 KiB for each column, which meet at 36 KB a column. We only changed what is read ahead.

| Disk time, MB | 7 days | 30 days | 90 days |
|---|---|---|---|
| `scada`: 0.2.0; now; floor | 5.6; 1.14; 1.12 | 26.5; 4.8; 4.1 | 51; 13.4; 11.0 |
| `mixed` | 19; 2.3; 2.2 | 50; 10.2; 8.8 | 83; 26.5; 21.7 |

What is left is the pyramid, which it reads to spare the processor.

## Warm time

The walk at 90 days, in ns a bucket, survey and second walks included:

| | |
|---|---|
| 0.2.0 | 405 |
| One general search, bucket by bucket | 320 |
| A loop for buckets within one run, and a vector search for the edges' candidates | 280; 300 once blocks were halved |
| Batches: all that needs no anchor first, then a chain of guesses in assembly, then the proofs | 265, of which about 25 is the compact answer that had been added meanwhile |

On three real nodes, 16 walks of 90 days took 14.5 to 15.4 ms of CPU against 19.2 to 21.1, in three alternating runs. We wanted half, and have 0.72. No step is over a fifth: decoding pages, the buckets
that the batch cannot prove, the marks, the survey. Counters and state signals are slower than before, by up to 1.8 and 1.5 times, as nearly every bucket decodes a long detail. [warm-charts](warm-charts.md) has what followed.

Summing a vague mean exactly from the leaves was 70% of a 10 Hz sensor's time, for three buckets in 1,500. Floating point on the same points settles nearly all.

Plain columns in place of grouped ones decode quicker. For all of a page they saved 13% of the time for 7% more bytes and one sieve that no longer paid; for the sums alone, 6% for 5%. We kept the bytes.

## Wrong guesses

- **That counters and sentinels cannot be sifted.** Our own first version agreed, and streamed them. The cause was a cap of five candidates a block, which we had taken from the pyramid's page. A counter's hull has twelve.
- **That a miss costs one read.** The trial first counted only reads, and so kept a sawtooth's sieve whose misses read 37 MB.
- **That the chain of anchors was short.** Two divisions, and values that went between registers for `Abs`, made each bucket wait for the last. The chain now has no division.
- **That finishing could share the compactor.** A large layer held up the live merges, and the largest group of a bulk load took ten minutes over its windows. Rewrites now run beside it, three at once on an idle node.

## Not built

- **One device's sieves side by side.** It would save at most the 14 first reads of 28, and only for boards of whole devices. The survey's leaves would then be a read of their own, which takes the 14 back.
- **Nested sieves,** each adding to the coarser. The finest is three fifths of the tier, so that saves at most two fifths of it, and every search would merge several lists.
- **A survey in intervals,** for the fifth of the bytes above. One doubt would send a whole dashboard round again.
- **Sieves under scattered late points.** A run is cut around up to six stretches that other runs overlap. Where jittered runs interleave throughout, charts stream leaves until the runs are merged.

## Do the tests see the bounds?

We broke 21 conditions in turn, of which 20 compiled. Random charts caught 17. A window that was half too long for a detail survived, so claims 1 and 2 of the proof got a test of their own by brute force, which catches it. Two
still survive: ignoring the doubt when the slope is compared with the range, which the range's margin hides, and a cut that starts inside an outage.
