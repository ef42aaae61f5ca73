# During an upgrade, a node of 0.6.1 fails merged totals

State: open

**Found by** the independent history check, in a rolling upgrade from 0.6.1.

**How it shows.** Once all the replicas of a group that answer are upgraded, a `time_weighted_mean` with `by` gets 503 through a node of 0.6.1, after its whole timeout. A merged `integral` can get 400 there. Upgraded nodes answer both, and no answer is wrong.

**Cause.** A gateway of 0.6.1 tells devices apart by the paces of their points, which each worker had to send. Upgraded workers no longer work those out: see [totals-by-labels](../totals-by-labels.md).

**Fix.** None. The workers' half of that search would have to stay for one more release.

**Tests.** `TestAGatewayOfRelease061GetsItsMergedMean` is expected to fail.
