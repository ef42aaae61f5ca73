# Checking a backfill for duplicates
Status: current. Files of jittered clocks are now ruled out by their gaps: see [hubs](hubs.md#files). [rows-of-devices](rows-of-devices.md#backfills) has the sets' present sizes.

## The problem

A point that lies inside a sealed run must be looked up there before it is logged. A shuffled backfill soon makes every
file span the whole range, so each point was looked up in each of up to 8 files, and each look-up decoded a leaf. It ran
at 0.07 M points per CPU-second when oldest-first ran at 0.37. `slice.Run.Find` alone was 35% of a node.

Nearly all of those look-ups miss, and they ask the same question: 750 series of one part, all about one time.

## Options

3 copies, 12,000 series of 60-field devices, in M points per CPU-second. The machine was shared and loaded, and the rows
are separate runs, so trust only large differences. Oldest-first was 0.37-0.39 for the first row and 0.5-0.6 for the
others, as the head changed in between (see [head-layout.md](head-layout.md)).

| Where absent times are ruled out | Shuffled | Threaded |
|---|---|---|
| nowhere | 0.07, 0.11 | 0.14 |
| at the holder, by a set of each file's times (commit "Rule out absent times without decoding a leaf") | 0.21, 0.22, 0.26 | 0.30, 0.31 |
| at the leader, by the same set, fetched once | 0.38 | 0.40 |

We did not build a filter stored with each file or in the manifest. Every seal would pay for it, and most files are
never asked.

## The choice

The leader. The holder's set removed the decoding, but building, sending and reading a probe for each point and file
was still about a third of the node. The leader asks for a file's set once its probes have cost about as much as reading
the file, so one stray late point never triggers that. The set is a list of evenly spaced stretches, so a week at 1 Hz is
24 bytes. It is only a cache of an immutable file, and replicas never use it while they apply an entry.

## What it does not help

Devices with jittered clocks have no small set. Their files answer "unknown", and a backfill between their points pays for
every probe, as in the first row. So does a replay, whose points are all there.

## How it works in 0.7.0

### Two shortcuts for loads of history

Two shortcuts keep loads of history cheap.

- A backfill would ask the same slices again and again. So the leader fetches the times at which each slice has points, or the widest gaps between them if they are irregular. It then asks only about points that those do not rule out. Small parts that come in one call share one round of look-ups.
- A large part with long series does not go through the log. The leader makes the same check, builds slices from the part as a job, and logs one `Bulk` entry that adds them. That entry is stale if another write has landed in their time ranges meanwhile.
