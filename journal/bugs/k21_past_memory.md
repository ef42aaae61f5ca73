# A node can pass `--memory`

State: fixed
Covers: K21

**Found by** earlier sessions' load tests: see [memory-limit.md](../memory-limit.md).

## A backfill in no order

An earlier model saw the index at 7 to 10 times its limit in the simulation. On a real node of 256 MiB, three requests of 38,000 points over 2,000 windows took 725 MiB, and it was still growing.

| Cause | Fix | Test |
|---|---|---|
| A write began to fetch the times of every small file that it met, all at once: 93,000 goroutines | At most 32 are fetched at once | `TestAWriteAmongManyFilesReadsFewAtOnce` |
| Points in windows that their series has are never refused, but each seal of them left a file in each window, up to eight deep | Late points get 503 while the index is an eighth over its limit and merges will shrink it | `TestLatePointsInKnownWindowsWaitForMerges` |

The node then peaked at 195 MiB. One seal can still add a file to every window, so the index may reach about twice its limit.

**Cost.** Such a backfill goes at the pace of the merges. On three busy cores that third request was not done after five minutes, nor before the fix when we stopped it after two.
A milder one, of 12,000 points in 1,000 windows with a seal after each request, took 91 s in place of 37. One of its requests got 503 for 63 s, as seals wait for merged files to leave the index.

## A large fleet with TLS

With 5,556 posting devices, a node of 1,365 MiB that was short of cores took 2,025. A connection counts as 24 KiB, but in an overload each held over 100.
The same load now peaks at 1,158 MiB, and at 1,249 in the overload after a pause. [million-series](../million-series.md) has the causes and the runs.
The tests are `TestIdleTLSConnectionsKeepNoRecords`, `TestHandshakesTakeTurnsWhichNoPeerCanKeep`, `TestAnOverloadLeavesOnlyLargePostsToNetHTTP` and `TestLoansLengthenRunsWithinTheNodesMemory`.

## A restart with too little

**How it showed.** A node that was restarted with a `--memory` that its index alone fills took 300 MiB of 256.

**Cause.** The index is all in memory, and a quarter of each share was granted however full the heap was.

**Fix.** A node that is starting exits as soon as the indexes that it has read [keep it past `--memory`](upgrade_exits_on_overrated_index.md), and names the flag (`server/memory.go`). One that runs stops granting that quarter once it would not fit, and says so in its log and its refusals. Very small requests, such as deletes, still pass.
Before that, a real node that was reopened with 256 MiB peaked at 287 MiB with 600,000 series, and at 542 with 1,200,000.

**Tests.** `TestANodeWhoseIndexCannotFitSaysSoAndKeepsItsData` and `TestAFullHeapTakesNoMoreRequests`. The second had taken a heap with nothing spare for one that fills `--memory`. On the smallest node that is 143 MiB of 256, where other tests demand that requests are taken. It now goes through all fillings of three sizes of node.

**Cost.** Such a node is out of service until it gets more memory. An index that can leave memory would avoid that, and was not tried. A group is read whole, so a node with very few can pass the limit before it exits.

## Not shown to pass the limit

In one soak a heap grew from 51 to 86 MiB, of which there is no profile. [The latest soak](k20_k23_k27_shared_cores.md) saw heaps grow too.

A backup holds all of a group's runs in memory, and an export those of 512 series. With 10,000 series in 600 weeks, a backup, an export and a fold peaked at 223, 191 and 128 MiB, as in 0.5.0.
