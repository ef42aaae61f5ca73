# What made warm dashboards dearer than in 0.3.0

Status: current. It goes on from [warm-regression](warm-regression.md).

## The problem

With everything in memory, 200 `scada` series of 90 days took a quarter more CPU than in 0.3.0, and half of that was unexplained. **That half was one of our own cures: gateways had nearly stopped copying runs.**
A day under load now costs less than in 0.3.0, and so does a week. **30 and 90 days still cost 5 to 16% more, and the targets beside ClickHouse are not met.**

## How we measured

Whole nodes had repeated only within 10 to 20%. `experiments/compare/builds` runs a cluster for each build at once, and sends all of them the same dashboards in turns of six. It reads the processes' CPU clocks, and also prints
rounds, calls and bytes moved. Ratios then mostly repeat within 5%, even at a load of 100 to 400 on 32 cores. One `perf record` over all clusters gives profiles of equal work, which can be subtracted function by function.

That, and changing one line back, found the causes, so we did not bisect. [The runs](runs/warm-builds.md) has every table. All are from one host at a time.

## The causes

| Cause | Evidence | Now |
|---|---|---|
| `656b003` credits a run only with the bytes that its charts move | 90 days alone, under `perf`, cost 103% of 0.3.0. After 190 dashboards of each shorter range they cost 120%: 0.3.0 then moved 700 KB in place of 1,180 | A run also earns the CPU time of its pieces |
| A task's scratch memory was in a `sync.Pool`, which lost it between rounds | Making it anew was about half of all that a wide dashboard allocated | It is kept in a stack |
| The leaves that a sieve misses lie elsewhere for each start, so they grew the cache until it held all the points | 4.7 of the 4.8% that went to filling the cache at 90 days | They are borrowed from the page cache, if it has them, and not kept |
| Those reads told Go of their system calls, which wakes its monitor | `sysmon` was 6.7% of the profile, and 4.3% in 0.3.0 | They are raw calls |
| The cache's first touch of memory, for short charts at random times | A day cost 109% of 0.3.0, and 80 minutes later 161 to 184% on the same virtual machine, nearly all in clearing new pages | Left. A process pays once for each byte of its cache |
| Finding and pinning extents, which is mostly misses in the processor's cache | 1.4 to 1.8% more than asking about the mapping | Left |
| AVX2 in place of AVX-512 for running sums, and more details in larger pages | 2 to 4% at 90 days | Left |

## What each change gained

| Change | Load | Gain |
|---|---|---|
| Scratch memory in a stack and stacks grown at once (`f0eb46e`), reused memory for open files and walks (`d9d72bd`), and borrowed leaves (`85a5f70`) | 60 series of 90 days | From 120% of 0.3.0 to 107%. We ran them only together. In the profile the runtime fell by 5.3%, for the first two, and the kernel by 5.2%, mostly for the third |
| One loop for a skim's usual leaves (`de1ea44`) | The sampler alone, both builds on one core | 0.92 of `scada`'s time at a day and 0.95 at a week; 0.93 and 0.87 of the `walk`'s |
| A missing run earns 8 bytes a pick and 4,096 a piece, not 4 and 256 (`f35bf5a`) | 60 series, three runs | At 90 days from 133, 123 and 119% of 0.3.0 to 116, 112 and 105%. At 30 days from 124 and 113% to 112 and 109% |
| The price of 0.3.0, 16 bytes a pick, which lost | 90 days, one run | From 121% to 114%, and the profile showed no gain. It does not tell a chart of 13 pieces from one of a single piece |

**The price of a piece.** With the same files, the sampler draws 90 days in 771 us as one piece and in 987 us as 13, and each piece also takes three tasks. We reckon that a copy costs about 5 ns a byte, which would make a piece worth over 20 KB.
We took a fifth of that, so that gateways copy about as soon as in 0.3.0. A copy also reads its run from a disk, and we did not measure the new price on one. A node that is short of cache still keeps next to no copies.

## The result

An idle 32-core AMD EPYC with AVX2, at `de1ea44`, which is **before the new price**. The older build is `2325941`. Cells are medians of three runs, with the range. The ranges ran in this order, on nodes that had just started.

| 200 `scada` series, CPU ms | 0.3.0 | `de1ea44` | Percent |
|---|---|---|---|
| 1 hour | 19.0 (16.4-20.1) | 19.9 (19.0-20.0) | 106 (100-115) |
| 1 day | 56 (55-60) | 59 (58-61) | 104 (99-105) |
| 7 days | 161 (153-169) | 146 (145-148) | 88 (86-91) |
| 30 days | 188 (183-200) | 226 (222-239) | 123 (121-123) |
| 90 days | 284 (259-290) | 345 (302-349) | 120 (117-122) |
| 1 day on three nodes of one core, six at once | 34.6 (32.8-37.2) | 31.4 (30.4-35.5) | **92** (91-95) |

The new price was measured only on the busy host. We did not run ClickHouse again, nor anything from disk. With the build tag `checked`, 216 series of all five ranges were exact.

**Five shapes are still slower than in 0.2.0 at 90 days**, and nothing here is aimed at them. Cells are percentages of the CPU time of `b1aef2a`, for one node with six series at `f35bf5a`, from one run on the busy host.

| | `counter` | `bits` | `ramp` | `sentinel` | `arc` |
|---|---|---|---|---|---|
| 1 day | 81 | 87 | 83 | 84 | 82 |
| 7 days | 90 | 102 | 95 | 106 | 98 |
| 90 days | 120 | 128 | 129 | 130 | 139 |

## What is left

- **A skim waits for each pick.** It takes about 20 ns a bucket at a day, which matches its chain of about 70 cycles. Two interleaved chains, the second from a guess, might save a tenth of the sampler. Not built.
- **A short chart could borrow its leaves too,** and keep them only on a second look. That would slow the cache's growth where nobody looks twice. Not built.

## Wrong guesses

- **That copying less only saves.** Its cost shows in a profile as a function. Its gain is pieces that are never asked for, and shows nowhere.
- **That scratch memory from a stack, and stacks grown at once, gain nothing.** The earlier measure could not see 5%.
- **That the order of the ranges does not matter.** What 0.3.0 pays for 90 days depends on the charts before them.
