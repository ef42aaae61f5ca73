# Telling a paused node from a busy one, and refusing early
Status: replaced by [one-load-control](one-load-control.md), and then by [one-rule](one-rule.md). Its pings still stand, and [slow-machines](slow-machines.md) has the hedges.

## The problem

A paused node must cost a chart one short delay, and then nothing. A saturated cluster looks the same from a single call, and there every hedge makes things worse.

## Hedging

A delay alone cannot serve both: short enough for a pause, it fires all the time under load. So a quiet node is sent a ping that waits in no queue. No answer means paused,
and all its work moves, outside any allowance. An answer means busy, and then only an allowance of hedges applies. Pings also bring a node back, so no user's query pays to find out.

In simulation the first chart after a pause takes under 100 ms, and later ones under 10 ms with no hedge (`TestPausedNodeCostsOneShortDelay`). On six real nodes at 30 dashboards a second, on a machine
at load 50-65, pausing each node in turn gave no error and a slowest dashboard of 137-314 ms, against 210 ms when healthy.

A piece that joins several slices may have only one node that holds them all, and sending it elsewhere would fetch whole files. Joining only where two nodes qualify would
give up many joins. Instead such a series is cut again without the failed node, and starts over.

## Admission

The pacing below was replaced: see [overload-control.md](overload-control.md).

`TestFloodSparesOtherClasses` offers five times what the cores can do, for 6 s, beside ordinary charts. Those took at most 26 ms in both versions, since classes have separate queues. The flood itself fared badly at first:

| | Answered | `overloaded` | Timed out half done | Hedges / requests |
|---|---|---|---|---|
| Memory was the only limit at the gateway | 86 | 251 | 263 | 112 / 364 |
| A flow runs only what finishes in about 500 ms, and a hedge needs an idler node | 138 | 462 | 0 | 8 / 487 |

On real nodes, a run at 1,500 dashboards a second on a machine that was already at load 100 collapsed: 5% were answered, and writes waited for over a minute, though the generator
also ran out of sockets. A contained run (six nodes on six shared cores, 300 a second for 12 s, clients retrying for 20 s) showed two more causes. Refusing a query cost its whole planning, and a flow whose
queries all timed out was never paced, as only successes were measured.

| | Dashboards that failed | `unavailable` | Hedges on silence | Write p50 / p99 ms |
|---|---|---|---|---|
| Before | 1,541 of 3,591 | 519 | 613 | 905 / 3,021 |
| A request's class is remembered, so it can be refused unplanned; flows start low and are paced by failures too | 1,136 of 3,574 | 311 | 162 | 568 / 1,565 |
| One core is kept from queries (with other changes to the kernel) | 1,029 of 3,638 | 286 | 349 | 413 / 1,072 |

These are single runs on a shared machine. Nodes that share cores each believe that they have all of them, so there the kernel's scheduler, not ours, decides how long a write waits.

Rejected without building: predicting the wait from recent throughput. A 300 ms fail-over looks like a collapse in throughput, and would refuse queries just when none may fail.

## The budget

`BenchmarkBudget` samples the live heap of all nodes during one dashboard. The bill was right for 1 and 13 slices, and wrong for 400: `lttb` held 97-100 MiB against 64, and 185 MiB on random bits. A piece in progress takes
about 1.2 kB of state, twice our estimate. Sampling at most 20,480 slices at a time brought it to 36 MiB, and 59 MiB on random bits, for four times the rounds.

Bytes moved stay within the bill except on random bits over 400 slices (76 MiB), whose exact sums are 270 bytes each. Sending truncated sums with an error bound, and the rest on demand, would fix that. It is not built.

## Copies

At 1 hour the kernel was a quarter of a dashboard's CPU, and moving 4.8 MB of picks was as much. By share of the profile: joining lines at the gateway fell from 7.6% to under 1% once a one-piece line was used where it arrived, and encoding replies from 3.9% to 0.8% with
pooled buffers and no encoding for the gateway's own share. A `sync.Pool` was the wrong pool: with 32 cores and a collection every half second it mostly missed, so `internal/cluster/buffers` is plain stacks. Alternating runs could not
resolve the gain in total CPU (41-46 ms before, 36-43 ms after, at a load of up to 157).

The larger gain was a mistake found by the request count. An hour of a 7-day slice was weighed as the whole slice, so it spread over all six nodes and woke a core for every series. Weighing only the part
in range, and waking a core only for 2 ms of work, took the 1-hour dashboard from 8 requests and 29-34 ms of CPU to 4 requests and 26-27 ms, in three alternating runs.

Sent as 20 panels, it takes 81 requests and 48-52 ms, which is 1.85 times the single request and misses the target of 1.5. A day is at 1.5, and a week or more at 1.0-1.3. Each panel costs about 1.1 ms of its own: an HTTP
request, a cut, and three calls to other nodes. Answering within the resolve round would save at most one call, and would read slices before the budget is known, so it was not built.
