# One budget for background work

Status: current.

**Problem.** Backups, repairs, the scrub, rewrites and the copying of popular runs each had a pacer, with its own clock and constants, and none knew of the others. Together they could move
200 MiB a second, take over half of a slow disk's time and half a core besides, on a node that was serving dashboards. That is likeliest just after a node is replaced, when the cluster has least to spare.

| Option | Verdict |
|---|---|
| One token bucket, first come first served | A rewrite learns its cost only at its end, and a minute booked at once would stop repairs for a minute. A backup's 16 streams would also get 16 shares |
| Each kind keeps its pace, divided by the number of kinds at work | The scrub, at 8 MiB a second, would halve a repair |
| Pace rewrites inside the file writer, so that all steps are short | Every group would then begin one at once, and hold its memory for as long as all took |
| One price list, a debt for each kind, and equal shares for those in debt | Chosen. It needs no goroutine, since the debts are settled whenever one is looked at |

The prices are the old pacers' own, so a kind that runs alone keeps its pace, with two exceptions: a backup may take a third of a slow disk's time where it had a quarter, and copies share the rate of repairs.

| MiB a second on a busy node | Before, by the pacers' constants | Now, in the package's simulation |
|---|---|---|
| A repair alone | 96 | 96 |
| A repair, a backup and the scrub | 96 + 32 + 8 | 56 + 32 + 8 |
| A repair beside rewrites | 96, and a core half of the time | 48 while a rewrite is being paid for, which takes twice as long |

The number of a backup's [streams](backup-streams.md) stays apart. It bounds the bytes on their way and not their rate, which an idle node needs as much as a busy one: a limit on the rate gave 63 elections in one backup, and the streams none.

## How it works in 0.7.0

### Each kind's limit

`shardline_background_seconds_total` shows what each has cost, where the whole budget is one second a second.

| Kind | Its own limit |
|---|---|
| Repairs and moves of files | Up to 16 files at once, in bursts of 100 ms with rests as long. So they take half of the node's disk, link or cores, whichever is slowest, and the 96 MiB do not apply |
| Building [side files](../docs/internals/grid.md#where-levels-lie) | One at a time. A node that serves no queries builds them on half its cores, outside the budget |
| Rewrites for tiers, and after deletes | One at a time. An idle node builds tiers outside the budget |
| Backups and restores | `--busy-rate`. A node that serves no queries runs them outside the budget |
| Copies of popular runs | One call at a time |
| The [scrub](../docs/internals/copies.md#repair) | 8 MiB a second, or what reads the disk in half a week |

A seal is put off for up to 10 s too, unless its head is 85% full, the disk is full or late points wait for it. Groups seal and merge at times of their own.
