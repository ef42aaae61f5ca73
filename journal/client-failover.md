# How the client leaves a paused node
Status: current. [who-is-asking](who-is-asking.md) puts the retries of refused queries on a budget.

## Problem

A paused node accepts connections and answers nothing, so the client sees the same thing as from a 90-day dashboard on a busy
node: silence. Ordinary requests take from a few milliseconds to seconds, and the goal is under 1 s with a node paused.

## Options

1. **A timeout.** It must exceed the slowest honest request, at least the 5 s that a chart may take. Not built.
2. **A timed second request**, after 250 ms, cancelling the loser.
3. **Health checks.** After 50 ms of waiting, ask that node's `/health`, one check shared by all waiting requests. Ask another
   node only if the check fails or goes unanswered for 200 ms. The first attempt keeps running.

`go run ./experiments/failover` runs 2 and 3 against three stand-in nodes of four slots each. Four requests in five take 20 ms and
the fifth 400 ms, sent open-loop for 10 s. One run:

| Case | Strategy | Requests sent | p50 | p75 | p99 |
|---|---|---|---|---|---|
| 50% load | timer | 1.20x | 23 ms | 125 ms | 525 ms |
| | health checks | 1.00x | 23 ms | 26 ms | 413 ms |
| 90% load | timer | 1.93x | 852 ms | 1,232 ms | 1,891 ms |
| | health checks | 1.00x | 195 ms | 402 ms | 794 ms |
| 50% load, one node paused | timer | 1.58x | 282 ms | 490 ms | 1,022 ms |
| | health checks | 1.01x | 24 ms | 207 ms | 591 ms |

The timer feeds the queue that sets it off. The last row flatters option 3 somewhat, since this timer does not remember a bad
node. The stand-ins sleep, so their health checks never wait for a CPU; a starved real node can be suspected wrongly, which
costs a duplicate request and never an answer.

We chose 3. Its blind spot is a node that passes health checks but is stuck on one request; the request's own `timeout` ends that.

### How long to wait for the check

With 200 ms, the requests that met a paused gateway were the whole tail of the main benchmark. We paused each of six nodes at 200 small dashboards a second.
For the five that did not lead the control group, the slowest dashboard took 254 to 306 ms. With a limit of 40 ms plus twice the slowest recent
round trip it took 83 to 107 ms, in two runs. A fixed 40 ms was not tried: it would repeat every request of a distant client.

## Wrong guesses

- The first version treated a 503 from `/health` like silence, and gave up after `RetryFor`. A cluster without a majority fails
  every health check, and needs 5 s to answer `unavailable`. With the command line's 2 s, the user would have read "the node stopped
  answering" instead of the missing ranges. Now any answer proves life: it is a reason to try others, never to give up.
- Label look-ups first returned a plain list and dropped the node's `truncated`. On 600,000 series that was 10 of 60 names.
- We took health checks to add no load. They do when the *client* is starved: a generator on 4 cores, asked for 960 dashboards/s from 48 nodes, found every
  node silent, opened a TLS connection to one after another for each dashboard, and grew to 80 GB in four minutes. A call now waits on at most three silent nodes until those count as lost,
  and never adds a node that is silent already.

## Thousands of calls at once

A generator with thousands of waiting calls collapsed, for two reasons. Each call woke every 10 ms to look at its node, which took
most of the process's CPU. And each read that was refused as overloaded came back for 30 s, which took a quarter of the nodes' CPU.

The calls now share one rate of looks, 10,000 a second, so with 5,000 calls a paused node is noticed up to half a second later. For the retries we
built two designs, and ran them against 6 nodes that shared 8 cores of a very busy machine, once each:

| Reads that may retry | One burst of 5,000 wide charts | 5,000 small ones in a loop | 12,000 in a loop |
|---|---|---|---|
| All, with the old looks | All answered in 25 s, for 20 CPU-s of the client | 1,777 a second, for 22 CPU-s | 909 a second, for 27 CPU-s |
| 1,024, and the others fail at once (`fc30277`) | **3,780 failed** | 2,079 a second for 13 CPU-s, and 28,626 failed | 1,051 a second for 20 CPU-s, and 62,116 failed |
| **1,024, and the others wait for a turn** | All answered in 23 s, for 10 CPU-s | 1,798 a second, for 14 CPU-s | 1,897 a second, for 16 CPU-s |

We had taken more than 1,024 refused reads for a sign of lasting overload. A report that starts a goroutine for each chart is a burst of any
size, and had worked before. Waiting sends nothing, so it spares the nodes as much as failing does.

## Retries

A line without a timestamp is the only request that is unsafe to repeat, so `Write` stamps such lines once, before the first
attempt. Parallel bulk requests have a quieter hazard: if two hold the same timestamp, the later may arrive first and win for good.
`BulkWriter` keeps each request's time span per series and holds back one that overlaps. Sorted files keep four requests in flight,
and shuffled ones fall to one.
