# Busy cores and idle disks

**Stands.** It goes on from [own-cache](own-cache.md), [reading-once](reading-once.md) and [cost-of-a-bucket](cost-of-a-bucket.md).

## The problem

A burst takes three times the cores of its limit. And with twice the dashboards on a quiet host, the slowest 1% spent 140 of their 440 ms waiting for a disk that was nearly idle.

Figures are for one device of the mix with 77 days, on six nodes that shared three cores and had 32 or 64 MiB of cache each. The host withheld up to two fifths of its cores, so the same dashboard took from 20 to 100 ms of CPU.
Counts and the simulation therefore decided most things. **The changes to reading were not timed by themselves on a quiet host.**

## Where a cold dashboard's CPU goes

| The sampler alone, 60 series | An hour | A day | A week | 30 days | 75 days | The mix |
|---|---|---|---|---|---|---|
| CPU, ms | 2.2 | 6.9 | 26 | 30 | 31 | 9.6 |
| ns a bucket | 25 | 76 | 288 | 335 | 346 | |
| In the nodes: reads; waits for them | 74; 13 | 52; 17 | 201; 121 | 398; 149 | 564; 176 | 150; 68 |

In the nodes the sampler was two fifths of the mix. The cache and its system calls were 15%, Go's scheduler and monitor 12%, allocation, collection and stacks 6%, JSON and sending it 6%, and packing picks 3%.
No function of ours has over 8%. The skim takes 0.7 ns a point at a week, which is under twice its [floor](skimming.md#roofline). So no kernel was changed, and **a burst still takes about as many cores.**

Of the mix's 11 MB, the leaves of hours and days are 3.7, other streamed leaves 3.7, sieves 1.6, and the times on jittered levels 1.2. A better choice of what the cache keeps could save the sieves, and little else.

## A read on busy cores

With 32 dashboards at once, a task waited a mean of 4 ms for a disk that answers in a fraction of one.

| Part | ms | Why |
|---|---|---|
| The queue for the disk | 2.5 to 3.9, for a third of the trips | Its 2 MiB were held by reads that had ended unseen, or had yet to be submitted |
| From submitting to seeing the end | 1.6 to 1.9 | Ends are seen between tasks, or by a spare thread that needs a core |
| From there until the task runs | 1.5 to 1.9 | The same |

Six nodes on three cores make these longer than on a real machine. A long piece waits two or three times for half a millisecond of work, so a call's 16 readers then feed about one core, and the oldest board cannot use its priority.

## What each change gains

| Change | Gain by itself | Price |
|---|---|---|
| Up to 8 MiB are in flight, while reads end within 4 ms and others queue | Simulated: 32 MiB from a disk of 4 GiB a second, seen 2 ms late, take under 16 ms and not 34 | A disk that suddenly slows has up to 8 MiB before a short read, until 6 MiB have been slow |
| A call has up to 16 readers a core, while nearly all wait and the disk's backlog is under 10 ms | Simulated: 256 chunks that each wait 4 ms take 16 to 20 ms and not 64 | More scratch memory at once, within the same bound |
| Both ends of a long stretch of uneven times are asked for together | One wait, not two | |
| A read that is put off at a task's start returns an error, where it panicked | Panics were 1.5% of the mix. Not timed | |
| A thread's clock, and the look for a further request, are raw system calls; and long answers are corked | A lone cached dashboard takes 0.88 to 0.91 of the CPU, as the median of 30 turns, and 50 to 90 fewer context switches. 2.6 MB leave in 47 packets on loopback, not 59 | |
| The pool keeps the scratch memory of all tasks that were open at once | 1.3 MB of garbage for a dashboard, not 1.9, and 26 collections, not 42 | It is held for 2 to 4 s after a burst |
| Encoding takes its turns in the class of its own work | See below | |

**The grid's unexplained tenth** over 0.6.1 is about the size of those two calls. Each announced system call wakes Go's monitor thread, which then polls for a millisecond, and a chart on the grid takes only five.

| CPU over 0.6.1's: 60 cached series of 3 days, three nodes, median and range of five rounds | 0.7.0 | `a8029da5` | `682080f8` |
|---|---|---|---|
| An hour | 1.10 (1.03 to 1.12) | 0.99 (0.95 to 1.02) | 0.87 (0.85 to 0.94) |
| A day | 0.97 (0.87 to 1.05) | 0.98 (0.93 to 1.02) | 0.98 (0.83 to 1.01) |
| An hour on the grid | 1.04 (0.97 to 1.09) | 1.01 (0.94 to 1.08) | 0.94 (0.87 to 0.99) |
| A day on the grid | 1.03 (0.96 to 1.11) | 1.03 (0.95 to 1.11) | 0.89 (0.85 to 1.02) |

So the fixes after 0.7.0 cost a short chart nothing that this can show. Longer and live ranges were not compared.

### Encoding

A wide answer is 37 chunks, and each took its turn as the long chart that it came from. `burstOfAllSizes` was given 44 ms of such encoding for its widest board, on three seeds. Its boards have few points, so their encoding falls in a smaller class than a real one's.

| Widest boards, ms: before; after | Encoding, p90 | Its p99 | The whole wait, p50 | Its p99 |
|---|---|---|---|---|
| 0.7 of the capacity | 116; 74 | 235; 169 | 436; 434 | 1,402; 1,377 |
| 0.9 | 146; 88 | 308; 185 | 622; 559 | 1,876; 1,881 |
| 1.1 | 205; 78 | 467; 93 | 1,169; 1,096 | 2,135; 2,097 |

Shorter boards did not lose. The whole wait's p99 hardly moved, as a board that leaves sooner takes the cores from another's sampling.

## What lost

| Tried | Result |
|---|---|
| A deeper queue by making each read's turn smaller | Reads that were queued kept their old size, so a burst gained nothing. The gate itself is now resized |
| A walk goes back to its missed leaves after 2,048 buckets, not 512 | 11,143 waits against 11,410. A piece has about one miss, so there is nothing to join |
| Profile-guided optimization of the whole node | 1.00, 0.99 and 0.98 at an hour, a day and 30 days, within the noise. It compiles every package anew |

## What stands in the way

- **A long dashboard waits about 100 times for single leaves,** each in a goroutine and scratch memory of its own. Only a walk that could be put off halfway, and go on after a wait shared with other pieces, would join them. We reckon 7% of a long chart.
- **A read's end is still seen late.** Submitting queued reads from where ends are seen would spare a goroutine for each.
- **Series of one clock each decode it.** Sharing that would save about 7% of a day's sampling, and writing estimates straight from the decoder about 10% of a skim. Each is 1 to 2% of the mix.
