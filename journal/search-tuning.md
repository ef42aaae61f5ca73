# Making the 90-day search cheaper
Status: current.

## The problem

A 90-day dashboard cost 370-420 ms of CPU on six nodes, and had to be under 330. The search took about 430 ns a bucket,
with no function above a fifth of it. On jittered times, `m4` and `lttb-time` cost twice what `lttb` did.

The machine was shared, and had no instruction counters. Two binaries run side by side differed by a third for no
reason. Pinned to the *same* core at the same time, they mostly agreed within 1%, and at worst 4%. Every figure here was
taken that way, and is the 5th percentile of many charts, in nanoseconds a bucket. Compare only within a row.

## What worked

`BenchmarkChart` at 90 days, unless noted.

| Change | Case | Before | After |
|---|---|---|---|
| Index a page's 32 nodes with vectors | Walk | 521 | 494 |
| With that, find the nodes whose slack matters in one vector pass | Arc | 1,367 | 1,268 |
| Skip the general bookkeeping when a bucket is in one run | Walk | 438 | 426 |
| Scan cut leaves directly when they tie; add like mantissas with vectors | Ramp | 1,350 | 1,172 |
| A decoding loop without the multiplication, and aligned loops | Walk | 436 | 425 |
| Prefetch the next page from inside the decoding loop | Walk | 420 | 402 |
| The same for leaves | Walk, 14 days | 430 | 410 |
| Look ahead within a piece without an exact sum | `BenchmarkWeeks` | 535 | 519 |
| Sum even times by formula | Ramp | 1,165 | 1,132 |

For `lttb-time` and `m4` on uneven times, ranking each edge decoded every page, which the search then decoded again.
Now it guesses the leaf from the last two ranks and decodes only its times. `m4` decodes 16 points of an edge leaf
unless one of the leaf's candidates could be the lowest or highest.

All but the last change, together:

| Case | Before | After | Times `lttb` on the walk, or on jitter |
|---|---|---|---|
| Walk | 430 | 373 | |
| Arc | 1,247 | 1,173 | 3.1 |
| Ramp | 1,394 | 1,171 | 3.1, and 2.8 with the last change |
| Walk, `lttb-time` | 442 | 383 | 1.01 |
| Walk, `m4` | 550 | 498 | 1.3 |
| Jitter | 490 | 420 | |
| Jitter, `lttb-time` | 953 | 577 | 1.4 |
| Jitter, `m4` | 1,032 | 646 | 1.5 |

Eleven kinds of `scada` sensor cost 430-770 partway through this work, so none was far dearer than the walk.

## What failed

| Idea | Before | After |
|---|---|---|
| Keep two decoded pages, or three, to fit the fastest cache | 481; 436 | 626; 446 |
| Prefetch only into the second-level cache | 481 | 482 |
| Drop the prefetch of the next page; of its leaves' offsets; of a leaf set aside | 432 | 529; 446; 450 |
| Prefetch the next page's exact length | 426 | 426 |
| Prefetch it in four bursts | 393 | 393 |
| Prefetch `m4`'s leaves four buckets ahead, not two | 535 | 535 |
| A short cut in `Find` for a single farthest point | 436 | 435 |
| Four other guesses at the leaf that an arc's next bucket will open | 1,209 | 1,193-1,264 |

We expected some prefetches not to pay. All did; what cost time was asking for 35 cache lines at once.

## What is left

`m4` must return each bucket's first and last point, and uneven times must be ranked. Either reads and checksums a leaf
for each bucket, where `lttb` reads one in ten. An arc also reads a leaf at each edge, and more to find its pick. We see
no way around that in this format.

Profile-guided compilation took the walk from 406 to 389, with a profile of that same benchmark. It is not in use.
