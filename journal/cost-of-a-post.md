# What a post still costs, and what the levels add
Status: current.

## The problem

[Live posts](backfill.md) cost 13 to 17% more than in 0.3.0, which had the [dock](dock.md). A backfill of posts stored 0.30 to 0.36 million points a CPU-second, where we wanted 0.5. And the grid's levels,
which may add a fifth to the cost of ingest, had been priced only by arithmetic.

All runs here are of three nodes with three copies on one machine. Those that are compared ran at the same moment, as the same program varies by a third from one minute to another.

## Live posts

A live post wakes a thread, and finds its caches cold. `net/http` and our handler around the parser are 30% of the CPU, and the scheduler 15%.

| | Million points a CPU-second | Against | Median wait, ms |
|---|---|---|---|
| One goroutine ends all groups' gathering, and late posts share the tick's cut | 0.272, with a quarter fewer syncs | 0.275 | The same |
| Those, and syncs and cuts wait 3 ms for each other, not 1 | 0.275 | 0.275 | 5 more |
| A tick of 100 ms | 0.328 | 0.297 | 80, against 45 |
| **A tick of 64 ms**, fewer looks at the heap's size, and fewer allocations | 0.299 | 0.268 | 55, against 48 |

We had guessed that the syncs were the cost, and again they were not. We kept the first row for the disks' sake. The last row's three changes were not timed apart; by the profile the other two are 2%.

The dock made posts wait about 5 ms longer. A tick of 64 ms spends the same wait, with no code. One of 100 ms would gain more, but its p99 was 30 ms above that of 0.3.0.

## A backfill of posts

64 senders wait for their answers, so a round of the logs carries at most 64 posts, for 48 replicas.

| | Million points a CPU-second | Against | Time, against the same |
|---|---|---|---|
| Lanes wait 0.3 ms, so that the messages of all groups share a write | 0.33 | 0.36 | 17% longer |
| Each node on one thread | 0.46 | 0.36 | 42% longer |
| All three nodes on two cores | 0.39 | 0.27 | 51% longer |
| 256 senders | 0.41 | 0.27 | Under half |
| 1,024 senders, so that rounds cost almost nothing | 0.41 | 0.27 | About a quarter |
| Seals planned in one walk of each head, by the fragments' spans | 0.363 | 0.360 | The same |

Only the last is in, since it also serves shuffled heads. One thread gains most, because Go wakes another whenever a goroutine becomes ready. But it would save only CPU that nobody else wants, and slow every query.

With 1,024 senders a post still takes 730 µs, and 0.5 allows 600. With 256, `net/http` and the handler were 28% of the CPU, applying 15%, the scheduler 11%, seals 10%, and parsing and regrouping 9%.
So no design of the rounds can reach the target while `net/http` reads each post. Large requests store 0.97 million.

## Where it stands

| Three runs, of `f4be87a` | 0.3.0 | `fe3264d` | Now |
|---|---|---|---|
| Live: `--fleet mixed --devices 6000 --traffic posts --history 0 --rate 0 --warm-up 15s --duration 30s` | 0.331, 0.355, 0.362 | 0.303, 0.323, 0.330 | **0.344, 0.369, 0.372** |
| Its median wait, ms | 48 to 51 | 43 to 45 | 51 to 52 |
| Its p99 | 87 to 124 | 92 to 111 | 90 to 97 |
| Backfill: `--fleet mixed --devices 200 --traffic posts --lines oldest --workers 64 --load-only --history 15m` | 0.222, 0.222, 0.268 | 0.310, 0.301, 0.357 | **0.329, 0.321, 0.370** |
| Its seconds | 6.5 to 7.8 | 10.2 to 11.1 | 11.7 to 12.2 |

Live posts are level with 0.3.0 again, in runs too short for a seal. **The backfill misses 0.5**, and with 64 senders takes over half as long again as in 0.3.0.

## The price of the levels

Three builds ran the same load at once, one time each. One makes no side files. One is the product, which skips a backfill's passing slices. One makes them for every slice, as the product does for live writes.

| CPU-seconds | No side files | As a backfill | As live writes |
|---|---|---|---|
| 135 million points of `mixed` in posts, rewritten 1.1 times | 396 | 404: **2% more** | 429: **8% more** |
| 155 million of `scada` in large requests, rewritten 2.3 times | 151 | 161: **6% more** | 183: **21% more** |

So each build, with its copies, takes 117 ns a point for short runs of `mixed` and 62 for `scada`. A live week has 6.4 builds. By arithmetic that adds 12 to 22% to posts.
It would add about 30% to a live fleet that sent requests as cheap as this backfill's, which is **over the fifth** that we allow. No run was that long.
