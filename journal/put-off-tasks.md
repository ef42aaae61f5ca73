# Put a task off, and send its reads with the others'
Status: current. It goes on from [own-cache](own-cache.md) and [reading-once](reading-once.md).

## The problem

We wanted a cold classic chart of 90 days at half its CPU. **We got about a fifth off.**

Figures are from `experiments/compare/builds`, with 60 `scada` series on six nodes that shared three cores of a busy virtual machine. Builds took turns, and only their ratios repeat.
For an *empty* cache, both were patched to drop it before each chart. A *small* one is 8 MiB, under a chart's share.

**The chart of 240 series has not been timed on a quiet host.** Our one try ran out of time while loading, for which eight turbines need over three minutes:

```sh
go run -C experiments ./compare/builds --dir DIR --devices 8 --history 91d --series 240 --cache 64MiB --ranges 90d --warm-up 6 --count 8 --turn 4 OLD NEW
```

## The roofline

| Release 0.5.0, CPU ms for 60 series | |
|---|---|
| The sampler alone, in the processor's caches | 42 |
| 1,430 direct reads of 71 MB, at about 10 us each in the kernel | 14 |
| 30 calls and the answer, at their floor (estimated) | 4 |
| **Roofline** | **60** |
| Measured: cached; empty cache; small cache | 90 to 100; 145 to 205; 215 |

So half is only 1.2 to 1.7 times the roofline, and about what a cached chart takes. The rest was a goroutine for each read and for each parked task, the scratch memory of those, and waking threads.

## What we changed

Percentages are of 0.5.0's CPU in the same run, and each row includes those above it. They are good to about 5 points.

| Change | 90 days, empty | 90 days, small | An hour, empty |
|---|---|---|---|
| A young task that misses is put off, and up to 16 reads share a turn and a system call | 94 | 80 | 74 |
| Go is not told of that call, so its monitor sleeps on | 89 | | 71 |
| Reads start on the task's goroutine and end on the poller's, or on that of any busy worker | 84 | | 67 |
| Tasks go file by file, and close reads are joined. That is for stores and short runs | 90 | | 71 |
| The cache watches whether bytes last for later rounds; a long guide comes in one read | 80 | 79 | |

The last replaces a rule by the rate of reads, which counted a leaf as 32 KiB and a scan as a summary. Where it wrongly gave up, a series took 37 reads in place of 24. Neither set-up above shows that case.
`m4` now reads the leaves at 64 edges together, where each waited for the one before.

One node with one turbine, empty cache. A series is then one piece, whose reads are too large to be put off:

| CPU ms, 0.5.0; now | An hour | A day | 90 days | 90 days by `m4` |
|---|---|---|---|---|
| `mixed` | 12.4; 7.9 | 24; 21 | 194; 182 | 1,578; 1,239 |
| `plant` | 16.1; 10.0 | 30; 21 | 376; 364 | 1,349; 934 |

**A price.** `io_submit` with `RWF_NOWAIT` can still wait for a file system's own blocks. As Go does not know of the call, a disk that hangs just then stops the whole process at its next collection. To its peers that is a paused node.

## What failed

| Trial | Against the kept build |
|---|---|
| A task is young for 15 us, or for 400, in place of 60 | 9% and 5% dearer |
| Chunks of four times the work, so that more single leaves go together | Within the noise |
| With that, only a trip's last read wakes the poller | Within the noise, and as many context switches |

We guessed that batching would remove most context switches. One chart at a time still makes about 2,000, against 700 when cached. With a small cache they fell from 1,420 to 800.

## What is left

The sampler is now 44% of a cold chart, the kernel's reads 13%, our cache 9%, Go's scheduler 10%, and allocation and collection 7%. Leads:

- Of a series' 24 reads, 13 are sieves, 3.3 sharpen a vague mean, 2.5 open a cut block, and about 2.7 find the range's ends. Fewer need another sieve, or a survey from its sums.
- Where bytes do not last, a second walk takes two reads, since a sieve's rows lie at its far end.
- Opening a run takes about 2 us, in each round and each try: 5% in all.
- On one node `mixed` reads 183 MB where about 155 are needed, probably because 16 whole series evict each other's reads.
