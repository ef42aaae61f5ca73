# Holding the index and the manifest to `--memory`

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

We first answered 400 (commit `ad41fe5`), so that a sender would drop the new series and go on with its others. A review changed our minds. The limit moves when
a node dies or joins, and after an upgrade, and Telegraf and Prometheus never send again what got a 400. It is now a 503. The price
is that a sender whose batch has a new series repeats that batch, and its later points wait in its buffer.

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
