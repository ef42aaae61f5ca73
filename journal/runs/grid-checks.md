# Checking the grid on a live cluster

`go run -C experiments ./gridcheck --url NODES --clients 4 --edit 1s` asks for boards of 1 to 200 series over 4 hours to 4 years, by both methods, with refreshes, gaps and aggregates.
It holds one series of each to the reference, on raw points that it exports at the same snapshot.

Six nodes on one host had the tag `checked`, slices of 3 days and 24 MiB of cache. They held `scada`, `mixed`, `plant`, `uneven` and the real series. The four fleets had live writes, and a retention kept cutting three of them.
About every 18 s a node was paused for 1 to 6 s.

| Build | Seconds | Exact | Wrong or failed | Deletes, late points | Lines drawn by replicas |
|---|---|---|---|---|---|
| `feef609` with a few later commits | 300 | 5,916 | 0 | 123, 158 | 100,728 |
| `a92feac`, with lines in parts | 180 | 5,664 | 0 | 28, 31 | 89,694 |
| `f7b7d1e`, with the race detector, which found nothing | 120 | 308 | 0 | 21, 18 | 3,867 |

One more run did not count. Its checker was built before lines had parts, and could not decode 3,624 answers by `m4`.

Six charts were each asked for 12 times at one snapshot, through all nodes. Each had the same compact bytes every time.

Three nodes of 0.3.0 with nine days of `scada` were upgraded in turn, under charts and writes. None of those failed, but on that busy host the slowest took 4.2 s. The grid answered as soon as the last node was ready,
and 141 answers were exact while the side files were being built.

`TestDrawingsOutliveNothingThatTheyShare` draws on real threads, and gives up every other call. With `2d5c649` undone, it ends the process as the nodes had ended.
