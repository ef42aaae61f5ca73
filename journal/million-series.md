# A million live series in 4 GiB

Status: current. It follows [cost-of-writes](cost-of-writes.md) and [memory-limit](memory-limit.md).

## The problem

Three nodes of 1,365 MiB held a million series from collectors, but had once collapsed under posts with TLS. So we ran the hard case: 16,667 `mixed` turbines, each with its own TLS connection and named token.
Each posts every 4 s, a quarter of them at the same moment, which is 1.25 million points a second. A sender waits 5 s for its answer, and tries again a second after a failure.

```sh
go run -C experiments ./waysin -binary PROGRAM -tls -named -devices 16667 -memory 1365MiB -every 4s -warm-up 30s -duration 150s -seed 11
```

All runs had five cores of a busy host for the nodes and the generator together, and no dashboards. Before this work the cluster stored 17% of the load, and a node took 2,025 MiB.

## The causes

Marking a million series takes about a second of CPU time. That is cheap while the heap has room for 200 MB of garbage. With 50 MB, collections follow each other, posts wait, and those take more memory.

| Cause | Change |
|---|---|
| Thousands of handshakes were ready to run at once, and each step of a write waited behind them. Senders timed out and connected again | Handshakes take turns, one for each core |
| A body of 25 KB got a buffer of 64 | It gets its stated length |
| `crypto/tls` keeps 28 KB for each connection that has had a full record: 146 MB a node | A connection borrows that buffer while it is read |
| A full line gave its connections to `net/http` for good, at over 100 KB each | Posts of up to 48 KiB stay on the express path |
| A seal's plan grew by quarters: 300 MB of garbage in 16 s | Its lists double |
| [Loans](rows-of-devices.md#memory) kept the heads at 400 MB, as if that memory were idle | The fullest head is also sealed when the heap is short |
| The line shrank to 34 MB, which is less than one burst | It keeps half of its ceiling. Not measured apart |

Each row below has those above it. They are single runs of 75 to 200 s, and all but the first had one shared token.

| Build | Posts stored a second, of 4,167 | Failed tries | Largest node, MiB |
|---|---|---|---|
| Before | 727 | 181,088 | 2,025 |
| Handshakes and bodies | 2,677. It kept up until the first seals | 108,811 | 1,579 |
| Records, the express path and plans | 3,385, with 60% of the CPU in the collector | 341,172 | 1,243 |
| Loans | 4,155 | 4,957 | 1,154 |

## The result

Three runs of `d33b5771`, with seeds 11 to 13. Each lasts through two or three rounds of seals, and ends by comparing 200 series bit for bit. All were exact.

| | Runs |
|---|---|
| Posts stored a second. About 4,153 fall due in the measured time | 4,152, 4,153, 4,153 |
| Largest node, of 1,365 MiB | 1,158, 1,157, 1,155 |
| Failed tries, of 750,000 posts, the fleet's start included | 16,865, 15,976, 12,436 |
| p50 of a post, ms | 125, 129, 120 |
| p99 with its repeats, ms | 1,133, 1,782, 1,042 |
| CPU ns a point | 1,764, 1,801, 1,680 |

So 4 GiB hold the series, **with nothing to spare**: 2% of the posts must be sent twice. In the one run that we followed, that was while several groups sealed at once. Three minutes say nothing of later merges.

**It did not recover from a pause of 10 s on those cores** (`-pause 10s`, one run). All senders then connect again, the collector takes half of the CPU, and 18% of the load was stored in the next 70 s. The largest node had 1,249 MiB.

## Not built

- **Smaller TLS records.** The sender chooses their size.
- **A copy of `crypto/tls`.** Reaching into two of its fields is ugly, but a copy would miss its security fixes. If the fields change, connections keep their buffers again, and a test fails.
- **No loans.** Runs would be a third shorter on every node, also where the heap has room.
- **Records in slabs.** Marking mostly waits for the cache, once for each pointer to a series. Slabs should shorten that, but one live series would keep its whole slab. This is the best lead for the pause.

## Wrong guesses

We had blamed the TLS buffers alone. Without them the node kept within its memory and still fell behind, since loans left the collector too little.
