# A replay seals only its devices, and gives way to dashboards

**Stands.**

## The problem

On eight nodes of four cores, 80 devices sent a lost day as fast as it was taken, beside 40,000 live ones. That took 13 cores, or 3 µs a point, and took them from a burst of dashboards, whose p99 went from 690 ms to 3,400.

Late points travel with each query that needs them, so a group sealed once it had a few for each series. That was every few seconds, and each seal made a run for all of its 150,000 series.
Seals and merges were a fifth of the profile. Those files also spanned the rest of the replay, so probing them and fetching their times were another seventh.

## The rules

1. A seal that is due only for late points takes just the devices that have those, if they are under an eighth of the group.
2. A request of over 1,024 points that are all over ten minutes old waits at its gateway while queries queue there, for up to a second. It shares the pauses of merges, and so does the building of levels.
3. A merge in the present window builds tiers only if its inputs end at different times. Each seal of a replay spans the outage, as it has the devices' live points too.

| Option | Verdict |
|---|---|
| Bear more late points | A chart of a replaying device would carry tens of megabytes |
| Name the seal's series by ID | A device can gain a series before the `Begin`, and its rows go whole. So the entry names devices |
| Late and live points in files of their own | They are one layer, and the first merge joins them again. Not built |
| Hold the replay at its leaders | It would then wait inside the line, which reads that as an overload. Not built |
| Hold every old write | One stray old line waited a second, and `TestFloods` failed. Hence the 1,024 points |

## Measured

`waysin -tls -fleet lines -devices 2500 -groups 1 -every 4s -replay 8 -steady -even -cores 1`, with three nodes on three cores of a quiet machine, for 20 s, in turn. The replay fills the cores, and the time includes the live posts.

| | 0.6.1 | Now |
|---|---|---|
| Million points replayed | 38.7; 40.5; 40.2 | 43.8; 44.1; 42.8 |
| ns for each | 1,300; 1,220; 1,221 | 1,057; 1,041; 1,077 |
| MB written | 2,089; 2,120; 2,153 | 1,316; 1,338; 1,298 |
| Most memory of a node, MiB | 905 to 1,040 | 723 to 781 |

Those rules and [quicker builds](building-slices.md) alone, in turn with `e0dee513`, gave 1,000, 818 and 1,068 ns against 1,225, 1,184 and 1,348.
That is less than I had expected. By the profile, rule 1 left seals at 4% of the CPU, and probes and times at 7%. But merges then built tiers for 21%, which rule 3 is for. Without it, one pair on another quiet machine gave 1,097 ns against 1,255.
Levels are still a tenth.

On the eight nodes, with rules 1 and 2 and other work on charts, the replay went as fast as before. The worst class of dashboards then had a p99 of 1,100 ms beside it, and 610 without it. That is one run, on other hosts.

## What the model found

A pin kept the first seal after its index, which had always taken every point that was then in the heads. With rule 1 an export would have lost the points of all other devices, once the floor had passed.
`TestEveryReadableIndexAgreesWithAPlainModel` failed on that at once. A pin now keeps the first seal of each device.

The simulation's own late points seldom reach the bound. So its fault tests also ran once with two seals in three limited to a random device, and no answer was wrong.

## The plan of a seal

Each replica lists which entry wrote each point. A device whose points are all in rows is tallied at once, but its first write is never a row. So the first seal of a fleet walked each series through each row, for a tenth of that cluster's cores.
The rows of such a device are now counted once for all its series, and a series with the counts of the one before is skipped. The bytes are the same.

At first the whole device was counted whenever the walk came to it. But fields that appear later get IDs among other devices', and a backfill of `scada` spent 11% of its time counting again. So that now begins with the fifth series in turn.

## Points that a move buries

A move of two million live series stalled its groups for seconds. Their unsealed points went into tombstones, and each checkpoint and copy wrote those at 27 bytes a point, with a device's times once for each field.
Those times are now written once, so lines take about 9. It has not been run at that size, fields with their own times gain nothing, and the group still waits while they are encoded.

## Leads

- A probe could return the gap around its times. One for each series and file would then do for a replay in order, in place of the files' sets of times.
- A seal that has begun does not pause for queries.
