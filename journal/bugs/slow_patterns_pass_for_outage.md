# A flood of slow patterns passed for an outage

State: fixed
Covers: new

**Found by** a tester, a model. No release had it.

**How it showed.** 150 senders asked one node for charts whose pattern took 0.6 s to match. None was refused, and 284 got `unavailable` after 5 s.

**Cause.** A query that ends no step for 300 ms was taken to hang, and what comes in an outage is never refused. A node reported no work for a scan, so its call was also given up as stuck.

**Fix.** A scan with patterns counts in its node's backlog. A resolve with patterns, at a node that answers and has a backlog, neither hangs nor is stuck. As a rule for all calls that failed, since folds and scans then stayed on a stalled disk. A timeout is blamed on the queues that a round met at any time, and not only at its end.
The same flood then got 4,561 refusals, each within 0.9 s, and nothing else but answers.

**Cost.** Such a call leaves its node only by a hedge. If the gateway has never answered the request, the flood's first seconds still [end in timeouts](k16_k37_flood_ends_in_timeouts.md).

**Test.** `TestAFloodOfSlowPatternsIsNoOutage`.
