# The head: rows or shared columns
Status: current for small devices. Those of many fields now have [rows](rows-of-devices.md).

## The problem

The first head kept a row of time, value and log index for each point. Writing 1.2 million series of 60-field devices,
a node's heap was 880 MB, of which 647 MB was rows, and a third of its CPU went to applying writes, most of that
growing the rows. The full fleet would have needed 44 GB for three copies of 256 points a series. Queries also had
to copy each head into columns, twice a dashboard.

## Options

`BenchmarkHead` in `internal/storage/home/state`: 200 rounds of one-point writes to 36,000 series, and a seal. The machine was
heavily loaded, so the times are ranges over two runs and only their ratios mean much.

| Layout | 60 fields: ns a point | heap B | snapshot B | 1 field, own times: ns a point | heap B |
|---|---|---|---|---|---|
| rows (commit "Benchmark the head with thin writes") | 97-105 | 31.9 | 24.1 | 160-216 | 32.8 |
| columns, times shared | 48-51 | 10.6 | 8.4 | 267-331 | 29.4 |
| the same, and each device remembers which came next (one run) | | | | 170 | 29.6 |

We also considered one append-only log for each device. It is the cheapest to write, but a chart of one sensor would
scan all 60, so we did not build it.

## The choice

Shared columns. A series points at an *axis* of times and log indexes, and uses as much of its start as it has values.
A write that agrees with the axis appends only a value. One that disagrees copies the start and goes its own way, once
for each seal. No code knows about "rows of a device", so devices with mixed rates are merely unshared. As columns only
grow, a query or a seal takes slices of them with no copy and no lock.

## What we guessed wrong

We expected columns to cost single-field devices little. They first cost them half as much again: three arrays and an axis
header are four cache misses where a row was one. Skipping the hash look-up of the device, by trying the device that
came next last time, won most of that back.

## Late points, later

We thought that live data would come in order. With 8 writers in flight it does not: neighbouring requests overtake each
other, and each overtaken point took the per-series path. In a profile of 3 nodes under `compare/ingest`'s load, applying
writes was 45% of a node: 18% searching late runs, 6% merging them (38% of all allocation), and 10% on the single
`append` of an in-order value, which is a cache miss.

Now late points have an axis too, in arrival order, and the sorted runs index the axis and not the series. Two heads with
the same axes and lengths have the same *shape*. When a column repeats the previous one's times and its head has the
shape that the previous head had, it skips the duplicate check and copies the outcome. Seals reuse one merge order for
all heads of a shape. The value stores are put off to one tight loop, so that their misses overlap.

| 3 copies, 60 fields, one run each, back to back | M points per CPU-second | Applying writes |
|---|---|---|
| runs for each series | 0.385 | 45% (an earlier run) |
| shared late axis | 0.634 | 22% |

We did not measure the store loop apart from the rest. Transparent huge pages for the heap, tried because the misses
looked like TLB misses, gave 0.62 and 0.57 against 0.57 and 0.60 without: nothing, so they are not used.

## Packed fragments

With a clock for each sensor nothing is shared. A point took 24 bytes and a run 52, and a million series needed 26 GiB of `--memory`.

| Option | Verdict |
|---|---|
| A log of parts for each device | Not built. Writing is one copy, but a chart of one sensor takes a cache miss for each request in the head |
| Raw columns, packed once they are long | Not built. The raw tail and its headers would be most of a 1,200-byte head |
| A bit stream for each series, with state from point to point | Not built. About 3.9 bytes a point by arithmetic, but all three replicas would decode and encode each value |
| Byte-aligned blocks, packed once by the gateway (chosen) | About 5 bytes a point. Replicas copy the values and encode only the times. The log and each hop shrink too, from 16 bytes a point to 7 |

A head keeps its bytes' room across a seal, so a steady series allocates nothing. The shapes stay, as numbers: series with the same times still share the duplicate check and the order of late points.

The price is that reads decode, where they took slices, and that a late point must walk the fragments. Heads over 2 kB get marks to skip by. One-point fragments are the worst case: `BenchmarkHead` took 74 ns a point
with 60 fields, on a busier machine than the 48 above, and 112 with one field, against 170. Walking was a seventh of a node under 60-field lines, so heads of one shape now reuse the places of the first one's values.

Runs were objects with a pointer from each series. Now a file has a table of rows, each only as wide as its differences need, and a device lists its files: 243 bytes a series became 172, and 52 a run about 10.
A seal's entry still lists every run, but applying it touches each device and not each series.
