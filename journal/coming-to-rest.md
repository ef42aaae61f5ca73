# Balancing in one round

**Stands.** The control leader balances on paper until nothing is left to move, and one round takes each device straight to where that has left it. [placement.md](../docs/internals/placement.md#cells) has the rule.

## The problem

On 18 machines, devices were still moving 16 minutes after a load began, and through every burst of the run that followed. On 48 nodes, 32 farms were not at rest after 8 minutes.
We took both for moves to and fro, as in [cells](cells.md#coming-to-rest). But in the run whose counters we read, the 18 machines had not finished a single round.

| Cause | How we knew | Change |
|---|---|---|
| A round only halved a load. The next then waited for the giver's rewrites and for steady bytes | On 18 processes, a round of 1 or 2 s came every 107 s | Plan to the end |
| To move one farm's history, a transfer took all keys up to the next heavy farm | One cell's indexes were 21% full and the others' 12%, and its groups stalled. In a model, up to 27% of the devices moved | A transfer's worth falls with the idle series that it takes along |
| Copies rested half of the time even on an idle cluster, yet never paused for a burst | One taker had not finished after 200 s, when the nodes were restarted | They run freely on a node that serves no queries, and pause while queries queue |
| Exceptions weighed the givers' slices before their rewrite | They were planned 9 s after a round, and anew after the rewrite | A slice weighs only what stays |

## Numbers

These are counts by the real rules, from `TestFarmsTakeFewCellsAndFillTheDisksEvenly`. The fullest disk is at 1.14 of the mean or less, before and after.

| Nodes; farms | Rounds; moves of a device, before | After |
|---|---|---|
| 15; 1 | 4; 1.90 | 1; 0.90 |
| 96; 1 | 6; 3.00 | 1; 0.99 |
| 96; 20 | 4; 1.31 | 1; 0.80 |
| 96; 100, of which one has 30% | 5; 0.96 | 1; 0.51 |
| 300; 200 | 4; 0.68 | 1; 0.50 |

`TestOneRoundBalancesAFleet` checks the rule on 60 random fleets. With rough weights a device moves 0.54 to 0.85 times, where it moved 0.60 to 1.11.

`cells -nodes 18 -farms 2 -days 14 -fields 2 -place-by farm -trials disks` ran once for each build, on three cores of a busy host. The second lacked the last change, which has only a simulated test.

| | Rounds | The last ended, s after the load | Plans of exceptions | At rest, with replaced files gone |
|---|---|---|---|---|
| Before | 3, and perhaps more to come | 260 | 9 | Not in 300 s |
| After | 1 | 44 | 5 | 250 s, with the fullest disk at 1.15 |

## What failed

- **A price on all series that move.** Transfers in even fleets then fell short, and a disk rested at 1.20. So only series with under a quarter of their bin's mean count.
- **Planning to the end with no regard to memory.** A group may give in one step and take in a later one, but has both until the round ends. In 9 of 100 fleets an index would have overflowed, by up to a quarter, and the round would have failed again and again. Planning now stops before such a step, and a second round does the rest.
- Letting exceptions alone bear a cell of 1.21 times the mean would not have spared the 18 machines their transfer. By the model, two of their twelve farms share a group.

## Levels after a load

A load on eight machines ended with over three minutes in which only levels were built, on 2 to 4 cores in all. A leader ordered one side file at a time.
While it serves no queries it now orders eight, and an idle holder builds on half its cores. One node on three cores, told that it had six, built 20 files in 13.6, 13.8 and 16.5 s before, and in 7.1, 8.4 and 9.3 s after, in turn.

## What is left

- One taker encodes a farm on one core, and a restart wastes the round. Rounds are now larger, so a failure wastes more, and a full index waits behind it for longer.
- Exceptions are planned anew while a taker's slices are merged.
- Merges into spans were left alone. A holder runs one long merge at a time, and the busiest of 18 machines used four cores for five minutes while most used one.
- Neither the 48 nodes nor the 18 machines were measured again for this entry.
