# Erasing points
Status: current. [delete-ids](delete-ids.md) changes how the IDs of deletes are kept.

## The problem

Up to 0.2.0 a point left only by expiry, and a series' cut-off only moved forward. After a mistaken rule was taken back,
the series went on refusing the very times that a restore needed. Deleting asks for the same thing: points that still lie in
immutable files must vanish from reads and duplicate checks, their times must be writable at once, and earlier snapshots must not change.

## In files

| Option | Why not, or why |
|---|---|
| Rewrite the files, then answer | Not built. A day of 200 series lies in a week's files, about 170 million points, which take many seconds to rewrite. It also needs free disk, when a full disk is a reason to delete |
| Subtract from the summaries | A hull cannot lose a point |
| **A run with a hole is several clipped runs** | The sampler already clips a run to the chart's range, so nothing new had to be proved. A piece may now be empty, so the stitch counts pieces with holes first |

A tombstone belongs to a series, not to a series and a file: deleting all time then costs 56 bytes a series and not that much a run.
It applies to each file that was built as of an earlier index. For a merge that index is its `Begin`, so a merge that races a
delete is not thrown away: its output simply has the hole too.

CPU for a dashboard of 200 series, in ms, on one node with 2.3 billion points. One day was deleted; the two snapshots were read in turn, three times.

| Range | Before the delete | Over the hole |
|---|---|---|
| 90 days | 250, 285, 275 | 250, 245, 250 |
| 3 days around it | 100, 105, 105 | 115, 95, 100 |

Those files had no tiers yet. With most of them rewritten, the median waits were 51 and 60 ms for 90 days, and 24 and 25 ms for 3, on a busy machine.

## In the head

The first idea was to seal before each delete, so that only files would have holes. A delete that reaches the present then never
finds the head empty, unless writes are held up for a seal. Making the delete take effect as of that seal's start is not serializable:
a read in between sees the old points beside a newer one that then survives. So the entry takes the points out of the head, and the
tombstone keeps them, with their indexes, until no snapshot needs them. That makes a seal in progress stale, so the leader lets the two take turns.

## Counts and IDs

Points are counted before the entry is logged, and the totals are part of the group's state. Counting afterwards was simpler, but a
repeat that came after the floor had passed could only have answered zero.

An ID on every device would make a delete of the fleet cost memory for good. Devices are taken in key order instead, and the group keeps one
cursor for each ID. [delete-ids.md](delete-ids.md) says how those are bounded.

A write's outcome is remembered only until the floor passes it, which was harmless while a second copy could only be a replay.
With deletes, a copy that a connection held for minutes would bring points back. So a part carries an index from before it was sent, and
is refused once the floor and an erasure have both passed that index. No clock is involved.

| Delete | Answered in | Meanwhile |
|---|---|---|
| A day of 200 series of 90 days, 22.6 million points; one node, just started, files out of the page cache | 35, 53, 56 ms | |
| 20 s of 600,000 series, from files; 6 nodes, 750,000 points a second coming in | 0.39 s | Dashboards' p99 went from 7 to 16 ms |
| Their last 20 s, from the heads | 0.55 s | The same window; no write was refused |
| 10 s of 2.4 million series, and then all of them | 1.3 s each | p99 went from 6 to 46 ms, and to 86 ms in the worst later window |
| The last 150 s of 300,000 series; 3 nodes, one paused | 0.51 s | Slices took 275 MB, 367 MB once rewritten, and 91 MB after 75 s |

## What went wrong

- **Every rise of the floor looked at every run of every series with a tombstone.** Short histories hid that. With 150,000 series of 90
  windows it held the lock for 912 ms, every 4 s, until the last file was rewritten. A tombstone now remembers one file that still needs it: 5.5 ms
  (`BenchmarkTidyUnderTombstones`).
- **Rewrites ran flat out, and dropped the files' tiers,** so each file was then rewritten again. They now take the node's paced turns.
- **One slow clock relaxed retention.** The cut-off followed the clocks back as well as forward, and the simulation saw an expired
  time written a second time. It now goes back only as far as a majority of clocks say. It must still be able to: a lone node whose clock was once
  years ahead would otherwise refuse live points until then.
- **The judge ran for over ten minutes** on histories of 60 requests, as each unanswered one may take effect at any later time. A sheet now
  ends after five of those, and 30 seeds take about a second.

## Retention's history

Each cut-off used to be copied into every series that it cut: 480 entries on 150,000 series took 1,171 MiB, uncounted. The group now keeps the
rules of each era, about 170 bytes for one rule, and a series keeps only the place of its rule. Selectors are matched again only from the first rule that changed.

## Look-ups

A look-up listed a series if a run spanned the range, and so changed its answer when points were sealed. A rule that needs no files, such as
"between its first and last point", would be stable, but would list a range that was just deleted. So files are asked, though only where no unsealed
point and no end of a run lies in the range, only for names within the limit, and for one series of each name first.

On 300,000 series in memory, a label's values took 33 ms with no range and 48 ms with one inside the runs; the first 10,000 series took 54 and 135 ms.
A range with no point at all asks about every series: 90 to 170 ms. Cold files were not measured.
