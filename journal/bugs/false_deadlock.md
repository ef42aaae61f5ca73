# A node that made progress exited as deadlocked

State: fixed
Covers: false_deadlock

**Found by** the model that tested crashes and limits.

**How it showed.** One reader repeated a slow chart, and two nodes of three exited within a minute.

**Cause.** Five dumps, 6 s apart, each showed the applying goroutine at the same lock, with another holder each time. Nobody looked between the dumps.

**Fix.** Patterns no longer hold the lock (pattern_stops_writes). And the node is looked at four times a second: a verdict needs one unbroken standstill.

**Tests.** `TestANodeThatMovesBetweenDumpsIsNotDeadlocked`, which fails under `jam-moves`. The script passes.

**Cost.** None.
