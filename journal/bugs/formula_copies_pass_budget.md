# A formula can move more than its budget between nodes

State: open

**Found by** a developer, a model, while counting what queries move.

**How it shows.** A formula whose inputs lie on different nodes is answered exactly, but `X-Shardline-Moved-Bytes` is over 64 MiB. The test moves 81 MiB.

**Cause.** The plan prices each copied run once, at 2 bytes a point. Noise takes about 8. A node with no room to cache copies makes them again in each round, and more are needed while a holder is down.

**Tried.** Counting the copies as they move [got requests refused by a fault or by chance](down_node_gets_formula_refused.md), which is worse, and was undone.

A copied point was then priced at 7 bytes, about the size of noise, as a plan that knew each run's bytes would do. That was not kept either.
These are MiB moved on 8 real nodes, by a chart of 8 turbines less one mast at 1 Hz, which was asked eight times. Each row is one new cluster.

| Days | Program | The first | The other seven |
|---|---|---|---|
| 20 | 0.6.0 | 52 | 0 to 37 |
| 20 | At 7 bytes | 73 | 0 to 11 |
| 32 | 0.6.0 | 73 | 0 to 16 |
| 32 | 0.6.1 | 134 | 0 to 7 |
| 32 | At 7 bytes | Refused | All refused |

So a truer price still passes the budget, and refuses charts that 0.6.0 answers well within it. What moves depends on the caches and on which nodes get the tasks, and no plan knows those.

**Two promises conflict.** In `TestAScanOutlastsTheOnlyNodeWithAllItsInputs`, one node has all inputs, and nothing need be copied. Once it is paused, the runs lie as in this bug's test. The chart must then either pass its budget, or fail because one node is down.
For a healthy cluster a fix is possible: give each span to one node by the bytes that it would copy, and keep copies until the query ends. That changes how tasks are scattered, and was not built.

**Test.** `TestAScanStopsAtItsBudget`, as an expected failure.
