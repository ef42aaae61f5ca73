# 2.4 million series at 3 million points a second
Status: current.

## The problem

On 0.1.0, 2.4 million devices of one field fell behind from the first minute and logged 51 GB in four. With 60 fields, one window had a p99 of 1.4 s and memory kept rising.

We suspected the labels in each entry, and the checkpoints. A quarter of the thin fleet on 3 nodes of 0.1.0 showed that neither was fatal: it kept up on 1.3 to 1.9 cores, with a write
p99 of 65 to 587 ms. The 51 GB is just 23.5 bytes a point, three times. What had sunk that run was a disk shared with two others, and a cluster that collapsed when it was
behind ([write-overload.md](write-overload.md)).

## The log

| A point of a one-field device | Bytes |
|---|---|
| With its labels, less the start that it shares with the one before | 23.5 |
| With its series' ID, as a step from the one before (chosen) | 9.0 |

The leader puts in the IDs, and only if it knows every series of the part, so there is no cache to keep right and no new round trip. It costs a leader's pass over the part, 5% of a node, and
saves the look-up on all three replicas. IDs cached at the gateways would also shorten the first hop, but each gateway would need all 2.4 million. We did not build that, nor compression. Parts of
60-field devices are left alone, at 10.3 bytes a point.

## The bursts

The first full-size run with these changes (`8bfcd77`, 6 nodes and the generator on 8 cores that other work also used) stored every point, but 6 of its 12 windows had a write p99 over 1 s, the worst 7.6 s. It showed four things.

| Found | How | Change |
|---|---|---|
| Leaders handed over for a stalled disk, while hardly any fsync was slow | The log's writer also deleted segments, with a directory sync for each, and that is not timed as an fsync | Deleting runs beside the writer |
| The disk took about 190 MB/s, for 81 MB/s of log and whatever others wrote | Checkpoints came by the clock, and so mostly wrote a half-full head again | They are due by the size that they would have now, so they follow a seal |
| All 16 groups sealed in the same seconds, and later compacted in the same minute | They fill at one rate | Each seals up to a quarter early, by its number |
| A fifth of all allocation regrew request buffers | Only 8 were kept, for 5 s | They are kept by bytes, while in use |

Moving the deletes made a take-over test fail, and the fault was an old one: a leader compared a slow write of its own, for a checkpoint, with followers that were idle and so reported no delay. It now counts only the time
for which entries have waited.

With these, 8 nodes on 17 cores had a write p99 of 47 to 105 ms in all 12 windows. We changed the cores and the code together, so we cannot say what each part gave. The same load also used 7.8 to 9.9 cores where
it had used 5.2 to 6.5: with more nodes and idle cores, fewer writes share a message or an fsync, is our guess.

## On separate machines

The first run (`0a5b7d6`, one field) missed in one window, with a p99 of 1,045 ms in the minute after a node was killed. The kill itself cost under 0.5 s. The waits of up to 2 s came 30 s later,
when its copies were rebuilt. Repair was paced at 96 MiB/s, which those links never reached, so it hardly rested. It now rests for twice as long as each piece took. [scaling-0.2.0.md](runs/scaling-0.2.0.md#full-ingest) has the runs after that.

## What the fleets hide

All their devices report at the same instants, so neighbouring series share times in the head and runs in the manifest. We also sent the thin fleet's load with each point up to 0.5 s late, on one machine and
with no check of those series. A point then takes 24 bytes in the head and 15.6 in the log. With 4 GiB a node it is [refused in part](index-memory.md#what-we-missed). With 8 GiB it held for 5 minutes, on 13 cores and at most 5,398 MiB a node,
but the write p99 was over 1 s in 5 of its 10 half minutes.
