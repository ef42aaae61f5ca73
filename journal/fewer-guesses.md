# Other designs for the cold classic chart

Status: current. It goes on from [put-off-tasks](put-off-tasks.md).

## The problem

A cold classic chart takes about 80% of its CPU in release 0.5.0, and we wanted half. **Nothing here came near that, and none of it was kept.**

## The roofline

For 60 `scada` series of 69 days on six nodes, which shared five cores of a busy virtual machine:

| | CPU ms |
|---|---|
| Measured, all cached | 80 |
| Submitting 1,520 direct reads of 59 MB, at 11% of the profile | 17 |
| **Floor with today's sampler and format** | **About 97** |
| Measured, with an empty cache | 150 to 165 |
| With a cache of 4 MiB, which keeps nothing between rounds | 230 to 240 |

If that is 80% of 0.5.0, half is 95 to 105: the floor itself, with nothing left for the cache, for waking threads, or for bytes that are in no cache of the processor.
The profile is flat. Decoding sieves is 8%, the buckets that a batch cannot prove 12% with their reads, Go's scheduler 13%, opening runs 5%, and the gateway 6%. Half would take fewer pieces, or another format.

## The designs

`experiments/lost/cold-chart-designs.patch` has a switch for each. One cluster answered the same six charts under each switch, in shuffled order. Cells are the median CPU of 7 to 9 such turns, as a percentage of no change, and the reads. They are good to about 5 points.

| Each by itself | Empty cache | 4 MiB | Rounds | Why it lost |
|---|---|---|---|---|
| None | 100, 1,520 | 100, 3,040 | 7 | |
| Relay the anchor, so that no piece is walked twice | 101 and 104 | 85 and 86, 2,000 | 13 | The rounds |
| Guess at every second piece, and relay between | 100 | 91, 2,640 | 8 | Likewise |
| At every third | 103 | 89, 2,410 | 10 or 11 | Likewise |
| Four readers a call | 98 and 100 | 90 and 94, 2,780 | 7 | Too few for a disk with a long latency, though we timed none |
| A task waits 0.6 ms in the kernel before it gives up its core | 108 | 114 | 7 | Dearer |
| A task is young for eight times as long | 104 | 104 | 7 | Dearer |
| A second walk reads its sieve in one piece | 97 | 107, 2,960 | 7 | A fifth more bytes |
| The survey always reads for the walk | 98 | 115, 3,140 | 7 | Two fifths more bytes |
| It never does | 102, 2,020 | 106 | 7 | More reads |

Fewer guesses pay only where the cache keeps nothing between rounds. By its count of reads, the whole job is mostly not in that state. And at its peak each round waits for the busiest node, so one more costs more than a tenth of the CPU saves.

## Other fleets, and `m4` off the grid

One node with a cache of 16 MiB, so a series is one piece, and little is put off. Both builds ran at once, for three rounds of four charts.

```sh
go run -C experiments ./compare/builds --dir DIR --nodes 1 --fleet FLEET --devices 1 --history 70d --series 60 --cache 16MiB \
  --ranges 69d --methods lttb,m4 --warm-up 2 --count 4 --turn 2 --rounds 3 --memory 4 OLD NEW
```

| CPU ms in 0.5.0; now; MB read now | `lttb` | `m4` |
|---|---|---|
| `scada` | 174; 170; 65 | 1,530; 1,093; 1,102 |
| `mixed` | 366; 364; 191 | 2,765; 2,592; 2,486 |
| `plant` | 477; 470; 365 | 1,764; 1,779; 2,014 |

So on one node `lttb` has gained next to nothing. **A lead:** on six nodes with 64 MiB each, that `m4` chart of `scada` reads 430 MB, not 1,102. It ranks all of a piece's edges before it picks from any, and so probably reads their leaves twice.

## A wrong guess

Two profiles showed a fifth of the CPU in threads that waited for reads, and we blamed large reads that the kernel declines. It declined 4 of 81,000. Those nodes probably had no asynchronous reads at all, as hundreds of others on the host may have used up `fs.aio-max-nr`.
A cold chart then took 220 to 290 ms, and a node does not log that. Those runs are left out above.
