# The log store: Pebble's record framing, without its database
Status: current.

## The problem

All of a node's groups share one log and one fsync. Entries are 10 to 200 KB, are written once, are almost never read,
and are deleted in order a few seconds later. Ingest has about 1 µs of CPU a point for everything, on three copies.

## The options

The plan was a Pebble database, keyed by group and index. We built that as `experiments/logstore`, beside segment files
in the framing of Pebble's `record` package. Both wrote 500 MB of incompressible entries, 4 to an fsync over 16 groups,
truncating every 128 MiB. The database had an 8 MiB memtable and no compression. Two alternating runs each, on a shared
32-core machine:

| Entry | Store | MB per CPU-second | Bytes written per byte | Peak RSS, MB | Batch p50 / p99, ms |
|---|---|---|---|---|---|
| 10 KB | Pebble database | 47, 40 | 3.9, 4.3 | 40 | 0.3 / 2.0 to 2.8 |
| 10 KB | segments | 145, 140 | 1.0 | 20 | 0.5 / 1.3 to 2.1 |
| 200 KB | Pebble database | 103, 99 | 3.5, 3.4 | 73 | 1.8 / 19 to 22 |
| 200 KB | segments | 769, 698 | 1.0 | 18 | 1.4 / 4.1 to 4.3 |

The database has the better median on small entries, probably because it recycles its log files. We did not try its value
separation, which should cut the rewriting but not the first two copies.

We chose segments before measuring, for two reasons that the table does not show. The database's own goroutines flush and
compact when they like, so a seed would not repeat what is on the disk at a crash. And it treats a failed log write as
fatal, while a node must outlive a full disk. The cost is about 600 lines of our own: batches, replay and trimming.

## Torn or damaged

`record.Writer` has no sync offsets; the writer that has them runs a goroutine. We considered a side file with the synced
length, but a copy of a live directory could then look damaged. So after each fsync the log gets a 16-byte mark with the
segment's random salt. A bad batch with the salt somewhere after it was durable. A test flips every byte of a segment
and tears its last batch at every byte.

Reading the library turned up one trap: its reader skips a few zero bytes at the end of a block, and then the orphaned
rest of that record, without an error. So a batch's end record counts its records.

## What an entry costs

A profile of ingest showed that cost follows the number of entries, not their bytes. Each took eight messages: an append, an
acknowledgement, a commit notice and its acknowledgement, for each of two followers. We now append all waiting proposals
together, drop a notice that an append overtakes and an acknowledgement that repeats the last, and keep the writer and
appliers alive between batches. Three nodes, 12,000 points a request, three alternating runs, in M points per CPU-second:

| Requests in flight | Before | After |
|---|---|---|
| 8 | 0.54, 0.56, 0.54 | 0.56, 0.54, 0.53 |
| 32 | 0.58, 0.57, 0.60 | 0.67, 0.67, 0.72 |

We expected a gain at 8 too, and there is none. Afterwards the log writer is 9% of a node and stepping Raft 8%. We left
the copies that protobuf makes of each entry.
