# On a starved host, a deadlocked replica got queries refused as overloaded

State: fixed
Covers: halted_replica_gets_queries_refused

**Found by** `TestPromisesHoldUnderFaults`, once, beside the whole suite on six cores.

**How it showed.** We ran the history check's `deadlock-and-stop` on four nodes that shared two or three cores with 8 or 24 busy loops. In both of two runs the deadlocked node refused charts as `overloaded`. In later runs, exports through healthy nodes timed out with that code.

**Cause.** A deadlocked node answers pings, so calls to it are left only when they are late. On a starved host the usual pace is so slow that a large call is not late within its timeout. Such queries hung, and kept their places in a class whose limit was already small. A node also never learned of itself that it should be avoided.

**Fix.** Pulses say whether a replica has stood still for half a second, and a node knows that of itself. New work avoids such a node. A query that has waited 0.3 s for it gives its place back, and after 1 s its tasks go to other copies. They also leave a node whose pulses are missing.

**What went wrong.** The first try covered only a node's own replicas, and the second still waited until a call was late. Each left failures in the same experiment.

**Tests.** `TestWorkLeavesANodeThatStandsStill`, which fails under `wedged-call` and `halted-place`. With the whole fix, the same experiment was run once, with eight deadlocks, and showed no such query. Writes were still refused in two of them: see known_k25_slow_links_get_overloaded.md.

**Cost.** A byte in each pulse, which old nodes pass over. A gateway that shares no group with the node is not told.
