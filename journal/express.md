# Posts without net/http, read in rounds

This decision stands. [docs/internals/writes.md](../docs/internals/writes.md#reading-in-rounds) has the result.

## The problem

Once posts were [joined](line.md), each still woke a goroutine several times and went through `net/http`. A tick also made hundreds of goroutines runnable at once, and charts waited behind them.

## Options

| Option | Outcome |
|---|---|
| Take connections from `net/http` and give them back, as the [dock](dock.md) did | It lost that server's state between requests, and could not do TLS |
| Serve posts beneath `net/http`, inside its connection's `Read` | Not built. Nothing tells us that its buffer is empty at a request's end |
| **Own a connection from its accept, and hand it over once** | Chosen |

We wrote no parser of headers. `http.ReadRequest` parses a connection's first head, and later ones are only compared with it, but for the digits of the length.
TLS runs over a socket that answers "would block" with a timeout, after which `crypto/tls` can go on. A parked socket is a duplicate descriptor, since Go's poller would wake a thread for the original even with no reader.

`FuzzExpress` sends the same bytes to both servers. Its first runs found that `net/http` ignores fewer than four bytes after a last request, and a new connection does not. It has since run for only a few thousand inputs.

## What each part gained

All figures are from `go run -C experiments ./waysin`: three nodes with TLS and a token, sharing four cores of a busy host with the generator. They are CPU ns a point, of all nodes.
3,000 `mixed` devices posting each second, one run of 12 s each, before any seal:

| 0.5.0 | The line, joining | And rounds |
|---|---|---|
| 5,307 | 3,882 | 2,753 |

The longer tick then gave 9%. Remembering a remote write's labels, and a cheaper ledger of clients, were not timed apart.

## Against 0.5.0

`-tls -devices 4000 -warm-up 6s -duration 18s`, seeds 2 to 4, old and new in turn, at `628d8545`. A last seal is included, which costs both about 700 ns a point after so short a run. No merge is reached.

| Million points a CPU-second | 0.5.0 | Now | Gain | Target | p99 now, ms |
|---|---|---|---|---|---|
| Posts of 74 points | 0.144, 0.145, 0.147 | 0.297, 0.313, 0.311 | 2.1x | 3x | 156 to 163 |
| Collectors, `-each 40` | 0.226, 0.225, 0.216 | 0.357, 0.353, 0.344 | 1.6x | 2.5x | 140 to 148 |
| Remote write, `-each 27 -format remote1` | 0.199, 0.195, 0.195 | 0.335, 0.380, 0.360 | 1.8x | 2.5x | 166 to 174 |

**All three miss their targets** at this rate. Nothing ran on a quiet host, at a higher rate or for longer.
With `-devices 6000 -pause 10s`, in one run, the last sender had caught up 11 s after the pause.

## Every way in

1,500 devices for 8 s, both sizes at once, before any seal, one run each. At so low a rate much of the cost is the ticks'. Line protocol did not change between the two runs, so its row shows their noise.

| | 74 points, at first | Then | 3,000 points, at first | Then |
|---|---|---|---|---|
| Line protocol | 3,684 | 4,475 | 3,125 | 3,610 |
| With gzip | 4,930 | 4,942 | 3,871 | 3,554 |
| Remote write 1.0 | 7,211 | 4,841 | 3,305 | 3,655 |
| Remote write 2.0 | 6,245 | 5,053 | 2,977 | 3,812 |
| Arrow | 17,811 | 10,930 | 5,788 | 4,467 |

Between them, short Arrow streams came to be joined, and small remote writes to be read in rounds. Small Arrow streams are still the dearest: each goes through `net/http`, and has a schema to read.

Three clusters at once, twice: posts cost 2,757 and 2,868 without TLS, and 3,304 and 3,353 with it, also between the nodes. With a named token for each device they cost 3,404 and 3,482.

## Left to do

In a profile of posts, reading sockets is 14%, answering 11%, the scheduler and its monitor 18%, parsing and encoding 8%, applying 8%, the leader's check 6%, the log 6% and the collector 5%.
The scheduler is the next lead: each group's applier is a goroutine that a tick wakes for little work. Raft also copies each entry once to append it, once for each follower, and twice on each.

## How it works in 0.7.0

### Which connections are read in rounds

For a small write, Go's `net/http` and scheduler would cost more than all the rest. So a node serves a connection by itself for as long as that carries only line protocol or remote write of up to 512 KiB, as HTTP/1.1 with a `Content-Length`.

On Linux, from 64 such connections on, those whose senders are in no hurry have no goroutine. They are all read eight times a tick, with or without TLS.
So a device costs least if it keeps its connection, and uses that only for writes. A proxy should keep the connections for its writes apart from the others.
