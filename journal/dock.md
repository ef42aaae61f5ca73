# Reading posts in rounds
Status: removed. Its last commit is `c4c6424`, and the last section says why it went. [express.md](express.md) is the second try.

## The problem

After [the tick](posts.md), `net/http` and the wake-ups for it were a third of a node. A post arrives alone, wakes a thread, and
finds that core's caches cold. It then waits up to 50 ms for the tick anyway, so being quick to read it gains nothing.

## The options

| Option | Verdict |
|---|---|
| An HTTP server of our own | Not built. It would have to get all of HTTP right, and would still wake for each post |
| Delay the handler until the tick | Not built. The wake-up has been paid by then |
| Take waiting connections from `net/http`, and read them all twice a tick (chosen) | See below |

A connection docks after two small plain posts at least 500 ms apart, once 256 connections are open. It then has no goroutine or buffer, only an entry in an epoll
set on which no thread waits. A round peeks at each request, and serves it through the usual handler only if it is plain and has wholly come. Any other goes back to
`net/http` unread, so that decides all hard cases: chunks, `Expect`, bad headers, slow senders. A fleet repeats its request's head, so each head is parsed once, by `net/http`'s parser.

3,000 turbines on 3 nodes, with the three clusters running at the same moment under a load of 130. CPU ns a point, in two runs of 20 s:

| | First | Second |
|---|---|---|
| With the dock | 3,771 | 4,102 |
| The same commit, never docking | 4,248 | 4,681 |
| 0.2.0 | 8,657 | 9,988 |

That is 12%, far from a third: reading, answering and the kernel's TCP stay. Three more pairs, under half the load, gave 11 to 13%.
In those the median write waited 5 ms longer, and the p99 was 167, 185 and 168 ms, against 192, 149 and 193.

## What it does not cover

Connections under TLS never dock, since their bytes cannot be peeked at, and neither do any outside Linux. A docked request's context does not end when its client hangs up, so its points are stored all the same.

## What a second reading found

Each of slow, pipelined, hurried, half-closed, cut-short, idle and TLS clients has a test, as has shutdown, and `FuzzHeads` holds a remembered head to what `net/http` makes of it.
The one fault was outside the rounds: the wrapper of connections hid `CloseWrite`. A large request that was refused unread then ended in a reset, where `net/http` means to half-close first.

## Why it was removed

The second reading was wrong to find the rounds free of faults. Many small devices end a body with a CRLF that `Content-Length` does not count. `net/http` skips it, but only
after a POST that it has itself read on that connection. The dock handed such a connection back as a new one, so the next good write got a bare 400, and from 256 connections on
such a fleet lost points. Skipping the CRLF was a small patch, but the kind would have stayed: any state that `net/http` keeps between requests is lost at each handover.

The dock took 750 lines to save an eighth of ingest's CPU, about one core of 64, and nothing under TLS. So it is gone, and only its limit on connections remains, as `socket.Limit`.
`netutil.LimitListener` would not do for that: it hides `CloseWrite`, and lets idle clients keep every place.
