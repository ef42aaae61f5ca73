# A formula can move more than its budget between nodes

State: open

**Found by** a developer, a model, while counting what queries move.

**How it shows.** A formula whose inputs lie on different nodes is answered exactly, but `X-Shardline-Moved-Bytes` is over 64 MiB. The test moves 81 MiB.

**Cause.** The plan prices each copied run once, at 2 bytes a point. Noise takes about 8. A node with no room to cache copies makes them again in each round, and more are needed while a holder is down.

**Tried.** Counting the copies as they move [got requests refused by a fault or by chance](down_node_gets_formula_refused.md), which is worse, and was undone.
A fix needs plans that know each run's bytes and allow for a lost holder, and workers that keep their copies until the query ends.

**Test.** `TestAScanStopsAtItsBudget`, as an expected failure.
