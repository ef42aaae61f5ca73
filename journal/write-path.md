# From a request to the log
Status: current.

## The problem

To take 3.5 times VictoriaMetrics' points per CPU-second, a node has a few hundred nanoseconds a point for everything.
Requests come in opposite shapes: one point each of 12,000 series, or a million points of one.

## Parsing

We wrote the line protocol parser by hand. Influx's refuses a whole line for one bad value, allocates for each line, and
lets one stray quote swallow the rest of the body. It serves as the oracle instead: 100,000 random lines a test run must
give the same points. That found one difference, in the first few lines: Influx accepts a tag value that begins with
`=`, although no other bare `=`. We copied it.

Selectors are the opposite case. Prometheus' own parser compiled in 2 s, parses one in 3.7 µs (52 ns from our cache), and
cannot drift from Prometheus. We had planned on metricsql, which accepts a wider language that we would have had to fence off.
Prometheus 0.316 would have raised our minimum Go patch release, so we use 0.313.

arrow-go reads the record batches, but not the framing. From its source, it takes a stream cut between two batches for a
complete one, and sizes slices by unchecked counts in the schema. For a backup and a public endpoint, we check both first.

## Regrouping

The builder only appends while it parses, and regroups once by linked lists. `BenchmarkRequest`, text to parts, in ns a
point; the least of 15 runs, on a machine whose load moved the same code between 147 and 237:

| | 200 devices, 60 fields a line | The same, 1 field a line | 12,000 devices |
|---|---|---|---|
| one pass for each group, 8-byte hash slots | 62 | 112 | 237 |
| one pass for all groups, 4-byte slots, shared label prefixes | 37 | 67 | 152 |

We expected parsing to be the bottleneck of ingest. At 60 fields it was 3% of a node with 3 copies. With 12,000 devices
on one node, parsing and regrouping were 47%, mostly cache misses, and after the change 42%: much less gain than the
benchmark shows, since a real request starts with cold memory. Reusing the most recent workspace, in place of a `sync.Pool`,
gave another 5-8% in three pairs of runs (0.92, 0.89, 0.87 against 0.86, 0.85, 0.82 M points per CPU-second).

## One call for each leader

Each request has a part for each of 16 groups. The same load on 4 groups ran 40% cheaper (0.83 and 0.82 against 0.57 and
0.60 M points per CPU-second), which puts a part at about 0.5 ms of the cluster's CPU, whatever its size.

Sending a leader's parts in one call removes some of that. Alternating runs could not show it: by a slip we compared one
binary with itself, and saw differences of 3-10%, always in favour of the run that went first. So we ran the two clusters
at the same moment:

| Pair | A call for each part | A call for each leader |
|---|---|---|
| 1 | 0.468 | 0.503 |
| 2 | 0.466 | 0.524 |
| 3 | no result (load average 210; its output was not kept) | 0.532 |

The bundle is only a first try, and each part still follows its own leader, so fail-over is as quick as before.

We then guessed that the rest was Raft's messages and syncs for each entry, and let the writes that queue behind an entry
share the next one (commit "Try joining queued writes into one log entry"). Paired runs gave 0.540, 0.595 and 0.558 against
0.535, 0.608 and 0.569 without it, and 1.54 against 1.62 on one node. Probably 8 requests in flight seldom meet in one
group's queue; we did not count. It is out again.

## Bulk

The first bulk path allocated 170 bytes a point: `append` grows a large slice by a quarter, long rows were gathered again
after being cut in pieces, and the leader decoded all values three times. At 65 bytes, paired runs gave 7.85 against 6.70 M
points per CPU-second. Building the file, mostly its hulls, was then 56% of the node.

## Huge pages for the heap

With 3 copies, 9% of all CPU is the loop that stores each value at the end of its series' head, which looked like TLB
misses. We had the node ask Linux for huge pages for its heap (`MADV_HUGEPAGE` on the heap's mapping, after each
collection). Paired runs gave 0.784 and 0.749 M points per CPU-second against 0.780 and 0.753 without it, and 1.13 against
1.18 on one node with 12,000 devices. We dropped it. `GOMAXPROCS=4`, to wake fewer threads, gave 0.72 against 0.70.
