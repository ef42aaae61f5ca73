# Holding the index and the manifest to `--memory`
Status: current.

## The problem

Only the head had a limit. On 3 nodes of 512 MiB, 32 s of new series took 0.1.0 to 1,819 MiB a node, and live writes to a p99 of 5.2 s.
Timestamps scattered over all of int64 stayed at 438 MiB in that time, but nothing bounded them: a point is 8 bytes in the head, and
alone in its window it becomes a file on three nodes. One live write waited 9.2 s behind their seal.

## Who decides

Replicas must refuse the same points, and have different memory.

| Option | Verdict |
|---|---|
| The leader strips new series from the part | Not built. A part that is sent again gets its first receipt, whose ordinals would refer to what another leader stripped |
| The leader refuses the whole part | Not built. It needs a look-up of every column, and reservations for parts in flight |
| The entry carries a limit in bytes | Not built. A later release that estimates bytes differently would replay the log to another state |
| The entry carries a limit on the count of series (chosen) | The leader turns its room into a count, at the cost of the part's dearest series. Parts in flight cannot overshoot together |

The room is that of the smallest member: pulses carry each node's memory for one replica. Windows need no such exactness, so the leader
alone counts them, and refuses before it proposes.

## 400 or 503

We first answered 400 (commit `ad41fe5`), so that a sender would drop the new series and go on with its others. Then we changed our minds. The limit moves when
a node dies or joins, and after an upgrade, and Telegraf and Prometheus never send again what got a 400. We made it a 503, and
that was worse: Prometheus and vmagent repeat a batch for ever, so one new series held up all the known ones behind it. It is 400 `no_room` again,
but only for a shortage that lasts. What the floor will free is left out of the count, and an index whose series have expired says 503.

One device could still use all the room: 60 fields with random future times made a file a line. A fixed quota for a device would refuse a
single machine's long history in an empty cluster. We took the rule that switches use for shared buffers: a device may grow while it holds less than
is free. On 3 nodes of 256 MiB the wild clock now stops at a fullness of 0.56, after 2,500 files, and 160 new devices of 60 fields are all taken.

## Removing series

IDs are in files and in gateways' caches, so they are never reused, and the array by ID gets holes. Pages of IDs would keep a page for each
survivor. The array stays dense and sorted, and a look-up searches only as many places as IDs have gone, which is none in a steady fleet.
The leader may have put an ID in an entry that a `Forget` overtakes; that entry is stale, like one whose duplicate check is.

## A point from the future

"Late" meant between a series' first and last sealed point, so one point in 2100 made all live ones late: a seal every 5 s. Judging by window
would have mended that case, but not a clock three hours ahead, whose point shares a run with the live ones. So a job logs the leader's time,
and points beyond it get files of their own.

The first limit was also too tight: a quarter of `--memory`, with 384 bytes set aside a series, refused at 115 MiB resident on nodes of 256.
At 3/8 and 192 bytes the same flood gets 173,000 series in place of 60,000, and peaks at 184 MiB.

## Making it smaller

| | 0.1.0 | Now |
|---|---|---|
| A series that is a device of its own, from heap profiles of 600,000 and 1.2 million | 514 bytes | 369 |
| Of that, the lists by label | 232 | 69 |
| A run | 56 | 12, or 52 if the series before has other times |

The lists by label were a map from two strings to a slice, though most labels have one device. They are now chained through one array and found by a
32-bit hash. Collisions are harmless, since every candidate is matched against the selector anyway.

Runs were a reason why memory kept rising: each seal adds one to every series, up to 17 with those that a compaction has just replaced.
Neighbouring series with the same times now share one, in memory, in the log and in checkpoints.

## What we missed

The receipts. A write's outcome is kept for 65 s, with each refused point's ordinal. We saw that, and packed them in stretches, which does nothing
when every other point conflicts: that took a node of 256 MiB to its limit. Now only the newest 512 KiB of lists are kept. A repeat of an older write
fails, which changes no state, so replicas need not even agree on it.

A spiral. With times of their own, 2.4 million series on 8 nodes of 4 GiB were sealed every 11 s. Each seal added a run and a list of arrivals to every series, which
shrank the head's share, so that after 3 minutes it was every 6 s. The arrivals, 242 MB on one node, were not even counted. That run still held its rate, at 3,630 MiB, but nothing
would have stopped it. Now the head keeps half a share, and seals wait for the floor when the index is a third over. The same load then stayed under 3,680 MiB,
but got 503s from the third minute on, for 13% to all of a half minute's requests: a request fails if any one group waits. With 3 GiB, and seals waiting from a sixth over, the peak was 2,760 MiB.
We chose the limit over the rate. The cure would be a smaller head for unshared times, which we did not build.

Scattered timestamps were at first refused only after 4 s: the part waited 3 s for a seal of thousands of files, and then again when it was sent
alone. Writes now share one deadline for each seal, and the median refusal takes 0.05 to 0.24 s.

## How it works in 0.7.0

### Loans, prices and windows

A node lends the memory of its emptier heads to the fuller ones. Loans end while a node's heads together are over their limits. If seals stop, the heads can so pass that sum by about a fifth, and never by half.

**Series** take about 360 bytes of the index each, or 680 for one that is a device of its own. `shardline_index_fullness` shows how near the limit they are. A series leaves the index once no snapshot can read a point of it.
Each new series is priced by what it takes, whatever else came with it. Requests whose new series compete for the last room take turns, and get 503 after 3 s of waiting.
A device may gain series only while it holds less of the index than is still free, so one with endless field names cannot take it all.

**Slices** take about 600 bytes each on a node that has both the slice and a replica of its group, even when shelved. Wild clocks could fill the memory with tiny slices, one for each window that they hit.
So a node's groups together may have points in 32,768 windows, or in one for each KiB of the heads' memory if that is more. A group may always have its share, which is one for each KiB of its index.
A node of 256 MiB with 16 groups thus takes at least 65 years of weeks in each group, or all of time in one.

**The runs of replaced slices** are kept for about a minute, for old snapshots. If they pile up, seals wait. So a cluster with too little memory for its rate answers 503, and does not grow.
