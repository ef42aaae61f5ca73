# Bill a chart by its pieces

**Stands.** [formats-of-version-7](formats-of-version-7.md) has the spans that this builds on.

## The problem

200 series of twenty years were refused. A slice was billed 560 bytes and a point 64, so 1,044 weeks took 111 MiB, and 4,000 points alone took 49.
Spans merge old runs of sparse series. But dense series keep a run for each week, and thirty years of 200 are 313,000 runs.

Where a piece had few buckets, guessed walks did not meet within it. Their repairs went one piece a round, for about ten rounds in each wave.

## What was built

| Step | By itself |
|---|---|
| A replica joins up to 8 neighbouring runs with the same holders into one segment | A further run is billed 12 bytes, and not 560. Each file is billed once for its group |
| The bill is the least that a chart can do with. Waves take the memory that is left, and guesses the bytes | A point is billed 32 bytes, and not 64. It takes no less than before: fewer series are sampled at once where the budget is short |
| Pieces of up to 12 buckets send their hulls with the survey | Twenty years of ten-minute series in weekly runs: 7 rounds for 32, 24 MB for 27, and 5.0 s of CPU for 4.3 |
| Two guesses for 17 to 64 pieces | The same series in merged spans: 6 rounds for 8, and 740 to 850 ms of CPU for 820 to 850 |

Those runs had six nodes on four busy cores. In merged spans, that dashboard takes 6 rounds and at most 7, moves 3.4 MB, and reads 2,050 files where the weekly runs were 25,300.
Its CPU time was 670 to 680 ms on a quiet machine, where 300 were wanted. Of that, 85% is the sampler and 9% the gateway:

| Part | Share |
|---|---|
| Picks from sieves | 24% |
| Picks without them, at about 4 µs a bucket | 25% |
| Hulls | 18% |

For a day of 200 series, the sampler has about four fifths of a chart's CPU time, and for 30 days of 60 series 90%. So the gateway's work and the calls were left as they are.

## The bill stays honest

`go test ./internal/gateway -run - -bench Budget -benchtime 1x`, with 200 series. Rounds and bytes repeat exactly. Memory varies by a quarter, as it counts idle buffers too.

| 400 slices in files of their own: rounds / MiB moved | 0.6.1 | Now |
|---|---|---|
| walk | 27 / 30 | 22 / 21 |
| zigzag | 50 / 40 | 22 / 23 |
| ramp | 162 / 45 | 23 / 29 |
| arc | 117 / 47 | 22 / 38 |
| random bits | 21 / 34 | 36 / 35 |

Thirty years in weekly runs, without hulls, moved 28 to 49 MiB in 29 to 179 rounds, and held at most 63 MiB.

## What failed

- **Reserving a whole relay beside the guesses.** The bytes of a relay are reckoned for the worst signal, so guesses stopped with 25 MiB unspent. The zigzag took 125 rounds and the arc 384. Guesses now get three quarters of those bytes too, and a wave that takes too much leaves less to the next.
- **Hulls as a saving of CPU.** We guessed 5 ns a point, and they take 19. That is about what the three visits cost which they replace. So they are sent only where four or more small pieces could make a row. The head of a live chart is cheaper to walk.
- **Dropping points that are no record before finding the hull.** It gained 6%, which was within the noise, for 30 lines.
- **Hulls for dense pieces** would need them from the summaries. Without, thirty years at 1 Hz still repair their walks round by round.

Where each week has other holders, nothing joins: see [that bug](bugs/weeks_apart_get_long_chart_refused.md).

## How it works in 0.7.0

### Pieces, sketches and hulls

A long series lies on several nodes, so the gateway divides it into **pieces**. A piece is a span of one series that one node reads by itself. Runs that overlap in time share a piece, and so do neighbouring runs on one node. Four neighbouring weeks share their holders, and old runs may be far longer. So 90 days of a series are usually about 4 pieces, and twenty years of a sparse one about 30.

Many charts need fewer rounds.

- A series that lies in one piece, as is usual for the last hour or day, needs only one walk.
- A chart [on the grid](../docs/internals/grid.md#one-chart) usually needs none of them, since the replica answers the resolve with the finished line.
- The gateway asks for [sketches](../docs/internals/exactness.md#sketches) of all of a chart's series or of none, by whether their raw points cost less than the calls that they save. In a large cluster that allows about 100,000 raw points for each group.
- Where a series has four or more pieces of up to 12 buckets and 16,384 points, those send their [hulls](../docs/internals/exactness.md#hulls) with the survey, and are asked nothing more.

Among a piece's copies, the gateway keeps to [the fewest healthy nodes](../docs/internals/load.md#scattering) that can do the round, and to its own failure domain.
When the history does not fit in the caches, it prefers [the holder that has the run cached](../docs/internals/cold-history.md#each-run-is-cached-once).
A node that lacks one of a piece's overlapping runs copies that run. It fetches the whole file only for over 16 MiB of runs, or for a chart's run of over 2 MiB in a file of up to 16. Runs share no holder only while their window's slices move, and the work then goes to the largest file.

### The bill of a chart

| A chart pays for | About |
|---|---|
| Each series | 1 KiB |
| Each point that it may show | 32 bytes |
| Each **segment** of each series | 320 bytes, or 160 by `m4`. On the grid with a step of 6 hours or more, 64 after a series' first 32 |
| Each run | 12 bytes |
| Each file, which a group's series share | 146 bytes, or 36 on such a grid |
| Each unsealed point that travels | 32 bytes. The points stay at their replica if that would get the chart refused |

A segment is the least that a piece can be: a run with all that overlaps it. In a series of over 32, up to 8 neighbouring runs with the same holders are one.
So wherever four weeks share their holders, 200 series fit over 30 years even with a run for each week, by any method with 1,500 points and by LTTB with 4,000. A replica prices at most 262,144 runs at a time, so refusing a longer history takes little memory.

That bill is the least that a chart can do with. The memory that it leaves decides how many series are sampled in one **wave** of rounds. The bytes that it leaves decide how long pieces may guess, before they wait for each other.

Reads of an [offload store](../docs/internals/offloading.md) have an allowance of their own, which is 512 MiB for each second of a chart's timeout and each holder of its slices. A run counts as 2 bytes for each point in the range or, if that is less, as the [sieves](../docs/internals/sieve.md) and leaves that the chart would read.
What is cached makes no difference. Refreshes, and charts with a step that has levels, are not held to this allowance.
