# An export is an Arrow stream in a Zstandard frame
Status: current.

## Problem

An export is the backup, so one that was cut short must never look whole. It is also how people check a chart without trusting our code,
so other tools must read it, and notice the cut too.

The node's Arrow stream is not enough. Its end marker is optional, and it has no checksum. We cut a 20-million-point stream after its
first batch, and pyarrow 25 read it as a table of one row, with no error. A writer that flushes whole batches and is killed leaves exactly that.

## Options

| Container | A cut is seen by | Checksum |
|---|---|---|
| Arrow stream | Our reader only | No |
| Arrow stream and a trailer of our own (not built) | Our reader only | Yes |
| Arrow file with a footer (not built) | Every reader | No |
| Arrow stream in gzip or Zstandard | Every reader | Yes |

Compressing that 320 MB stream, of 1 Hz times and random two-decimal values, on a busy 32-core machine:

| Compressor | Size | Time |
|---|---|---|
| gzip, level 1 | 180 MB | 2.3 s |
| Zstandard, fastest | 205 MB | 1.9 s |
| Zstandard, default | 74 MB | 3.4 s |
| Zstandard, better | 65 MB | 9.5 s |
| Zstandard, default, four blocks at a time | 76 MB | 1.2 s |

We chose the last. Our wrong guess was the fastest level, in the commit "Add import, export, query and series": we expected raw floats
to compress about equally badly at any level, and it came out 2.7 times larger. At 3.8 bytes a point the backup is still bigger than the
store's own slices, which only Shardline could read.

## Surviving a node

When its node dies, the client asks another for the same snapshot and the same absolute range. The order of points is fixed, so it skips as
many as it has delivered. That needs nothing from the server and cannot repeat or lose a point, but it reads the first part again. A cursor
(series and time) in the request would be better for exports of hours.
