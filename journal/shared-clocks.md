# Store a device's times once

**Stands, and misses two targets.** Lines take half the bytes, and not a third. A cold chart of one sensor takes about half as many reads again.

## The problem

A device's line has 60 fields and one timestamp, and each field's run stored that timestamp. Jitter of 20 ms in nanoseconds costs 3.1 bytes a point, against 0.8 for the value.

## The rule

A leaf names rows of an earlier run's times if those are costly and nearly the same as its own. [slice-format.md](../docs/internals/slice-format.md#clocks) has the bytes.

The writer sees one run at a time. It writes the first with its own times, and only remembers where they are. A later run probes them, and if it finds its own there, they become a clock.
When the file ends, the first run is moved onto the clock too, by copying bytes. So nothing is coded twice, and a file in which nothing is shared is as it was.

## Bytes

For one copy, without the grid's levels, by `go run -C experiments ./atrest`. Files end after 16 million points, so a week of `lines` has a clock for each 22 runs.

| Bytes a point | Version 2 | Version 4 |
|---|---|---|
| `lines`, a week, with tiers | 5.79 | **2.91** |
| The same without tiers | 4.54 | 1.64 |
| With tiers, and each field lacks one point in 100 | 6.34 | 3.14 |
| A seal of 200 s | 4.21 | 1.24 |
| `wide`, `jitter`, `uneven`, two days with tiers | 1.41, 4.80, 3.38 | The same |
| `scada`, `mixed` | 1.64, 3.55 | 1.63, 3.53 |

Of the 2.91, values are about 0.83, the clocks 0.17, the leaves' rows 0.07, the first leaves' own times 0.06, the pyramid 0.52 and the tiers 1.26.

Writing `lines` takes 35 ns a point against 47, and a seal of them 20 against 30. A seal of 200-point runs that each have their own jitter takes 12% longer, for the search. Those are the quickest of three or more in turn, on a busy machine.

## A chart of one sensor

By `go run -C experiments ./cold -series lines/value_1,lines/value_2 -days 0.0417,1,7,30,90`, with `-format 2` and with `-shared 0`. The counts repeat exactly.

| | Hour | Day | 7 days | 30 days | 90 days |
|---|---|---|---|---|---|
| KB, own times; shared | 29; 36 | 448; 464 | 1,067; 1,163 | 1,270; 1,318 | 2,096; 2,202 |
| Reads | 2.4; 3.6 | 3.2; 4.7 | 25; 41 | 15; 21 | 31; 45 |
| Reads that are waited for in turn | 2.1; 2.3 | 2.6; 2.6 | 19; 19 | 5.4; 5.4 | 6.1; 6.1 |
| Warm ns a bucket, own times, three runs | 38–51 | 181–196 | 483–595 | 627–773 | 639–905 |
| Shared | 42–50 | 198–219 | 485–573 | 536–697 | 690–843 |
| Shared, after a missed row (`-shared 100`) | 47–52 | 230–243 | 523–580 | 647–710 | 803–922 |

A sensor's values and its device's times cannot lie in one place, so each stretch of leaves is two reads. They are begun together, from a guess in proportion to the leaf's number, so the waits are as before.
Warm, only a day's chart is clearly dearer: by a tenth, or a quarter after a missed row. Twenty fields of one device read under 0.4 of the bytes, as the cache has the clock after the first.

It is kept because the cache and the disk hold twice as much history, and seals and merges write a half to a third as much. If cold dashboards of one field across many devices come to matter more, raise the least size that is shared.

## What each step gained

| Step | Gain |
|---|---|
| A run's first 48th keeps its own times | By count: a long chart reads each run's first leaves with its sieve, and would need a second read for each run. It costs 0.06 bytes a point |
| Shifted leaves stay in 32-bit fields, on the line of the block before | After a missed row, a day's chart went from 2.3 times the CPU to 1.8 |
| The second block is kept for the next leaf | From 1.8 to 1.25 |
| A chart decodes up to 16 leaves and then their blocks, and those leaves take the short cut of even ones | A day's dashboard of 60 fields went from 1.17 times 0.6.1's CPU to 1.05. An hour's is 1.01, a week's 1.00, and one field's day 1.08. Going to and fro had looked each up in the cache anew |
| A clock is made only when a probe finds a follower | Seals that share nothing went from 43% slower to 12% |
| A leader moves onto just the blocks that are used, and only runs that share have a record | It first moved whole or not at all, and every entry was 17 bytes wider. Of 300 random files 8 were over 5% larger than in version 2, and one by 27%. The two were mended together |

## What a delete costs

A delete can make a file larger, as the clock is its first field's times. A hole in any field costs the leaf that reaches across it, up to 1.4 KB.
A hole in the first also costs each follower its leaves there or, if it is over a 32nd of the rows, makes the next field lead a new clock.

The first field then kept its own times, so they were stored twice. Now it follows the new clock: in the slice's tests, a file whose first field lacks a third has as many bytes of times as a whole one.
Two clocks are still left if the hole is in the first leaf, or if the old clock has another follower. And a new leader that lacks a point here and there makes a clock that is about half as large again.

The dashboards are of three whole nodes at rest, by `experiments/compare/builds` with `--fleet lines --devices 1 --series 60 --history 8d`: medians of five rounds in turn.

## Not built

| Option | Why not |
|---|---|
| Summaries that name points by row | The only way to 2.0. The same values on an even clock take 1.41, so it would be about 1.7. But each of a chart's 1,500 picks would need its block, in 30 MB of clock for 90 days. That is an estimate, and was not tried |
| Candidates' times as ticks and jitter | They take 39 bits each and 0.54 bytes a point. By count, 31 bits would save 4% of the file, for a slower page |
| A cache of decoded blocks for a dashboard | A block is decoded for each field that reads it. That is the work that its own column took, and 16% of a day's dashboard of 60 fields. To save it, each core would keep 340 KB for a day at 1 Hz, and need a device's fields in turn. It is the only way that we know to get below 0.6.1 there |
| Sharpening a vague mean from the values alone | The doubt is nearly all in the values, and such misses are half of a week's. By count a week's reads would fall from 1.65 times those of own times to about 1.25, and those of 90 days from 1.45 to 1.25. It needs a leaf that decodes without its times |
| A clock that is the union of its runs' times | It needs two passes. With one point in 100 missing from each field, extras and skips cost 0.14 bytes a point |
| Moving an outgrown clock's other followers onto its heir | Some would lose by it, so each would have to be coded twice to tell |

A wrong guess: that any run with many times of its own should lead a new clock. Fields that each have another outage would then take turns, and share nothing.

## How it works in 0.7.0

### Which leaves follow which clock

| A leaf keeps its own times if | Because |
|---|---|
| It needs over 64 skips or 32 extras | Rows would save little |

A run follows one clock: that of an earlier run with the same first time, or the last that was made or used. It leads a new one if most of its costly times find no rows, or if it has a 32nd more points than its clock.
In that case the old leader follows the new one, unless it still has followers or under half as many points.
