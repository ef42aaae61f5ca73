# On shared cores, growth can fail requests, and load can cause elections

State: open
Covers: K20, K23, K27

**Found by** the project's records.

**How it showed.**

- K20: `grow` twice did not settle in 3 minutes, with 3,922 and 142 failed requests. Later runs passed.
- K23: the soak had never passed. Requests failed in 8 of 24 and 8 of 18 rounds, nearly all as `overloaded`. Two dashboards failed with an error that was not printed.
- K27: leaders changed with no failed node, 70 times in 20 s on 1,000 nodes, and three times in the overloads of 0.3.0.

**Cause.** Not proved. All ran on hosts that were short of cores. A stall of all nodes gets writes refused as `overloaded` (known_k25_slow_links_get_overloaded.md), which would explain most of K23 and the failed requests of K20. The simulation cannot show K27, as its pulses take no time on the cores.

**Fix.** None was tried.

**Tests.** `TestLargeGrowthSettles` and `TestLargeOverloadsCauseNoElection` are expected to fail, behind the tag `large` (docs/internals/history-check.md). They are likelier to show it on a busy host.
`TestLargeSoakPasses` is not, since K23's failed requests have not come back with cores of its own: see below, and [the soak of 0.7.0](../runs/formats-0.7.0.md#the-soak).

| Run, on four cores of a busy host | Seeds | Result |
|---|---|---|
| `TestLargeGrowthSettles`, on `9319c84` | 1 to 10 | All settled within a minute, with no failed request |
| `TestLargeOverloadsCauseNoElection`, on the same with a trial change to the door for writes | 1 to 20 | No election. Seeds 2, 5 and 19 held up a bystander (k24_k26_first_wave.md) |

So neither K20 nor K27 showed. No fix can be named that ended them, and they stay open.

On `d33b5771` and five cores, `grow` kept every promise in 3 runs of 3, each of about 40 s. Three more at once, which is 36 nodes on those cores, had not settled when we stopped them after four minutes.
K27 showed again there: `crowd` caused 4 elections in one run of four, with five nodes on two cores. It was not traced, and the soak was not repeated.

On `88ec61e7`, with five nodes on two cores of a busy host, three rounds each of `crowd`, `slow-readers` and `write-flood` caused no election. One run of `grow` on six cores kept every promise. So there was again nothing to trace.

**The soak, on `33e73bc`,** ran its two hours on eight cores of its own, with its files in memory so that no test shared their disk. In 24 rounds no request failed and no answer was wrong.
It still failed, by the rule for leaks: the heaps of two nodes went from 75 to 92 and from 59 to 95 MiB, and the second's resident memory from 270 to 343.

Two profiles of each, 21 minutes apart, suggest two causes, which are not proved. The gateway's copies of runs (`internal/query/cache/runs.go`) took 22 to 34 MiB, and those of deleted files stay until the cache is full. And what the groups keep of applied entries, such as the IDs of deletes, grew by 11 MiB on one node.
Both have limits that a run of two hours does not reach. Left to try: drop the cached entries of files that are gone, and profile in every round.

**The history check on two cores.** `TestPromisesHoldUnderFaults` runs real processes, so its seed does not fix its schedule. With all its nodes and clients on two cores of a busy host, it failed 3 of 5 runs, and no answer was wrong in any.
In one, beside a compiler, a write got `unavailable` after 5 s while a node restarted. In the other two, 63 and 4 requests were counted as failed, and those that the report lists got `overloaded`. The causes were not traced.

**Cost.** None.

**Fixed: queries that were refused on shared cores.** With `--row-rate 33`, five nodes and the check leave a tenth of four cores idle. The rolling upgrade's `empty-disk` then had queries refused as `overloaded`, and on two cores so had `old-majority`, where `unavailable` was due.
Late messages passed for queues of queries, so gateways held back a load that the cluster was answering, and then refused it for having waited. The check's rate was lowered to 10 for a while, which was wrong. It is 33 again, and [debt](../debt.md) has the fix and the runs.
The tests are `TestOthersQueuesGetNoUsualLoadRefused` and `TestQueriesThatAnOutageLeftNoTimeAreUnavailable`.
