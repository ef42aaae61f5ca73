# A dashboard of twenty years was refused

State: fixed

**Found by** a model that charted 200 series of four points a day. The bill was 130 MiB.

**Cause.** Each week of each series was a piece, at 560 bytes, and each point was billed 64.

**Fix.** Four weeks share their holders, and make one segment.

**Test.** `TestADashboardOfThirtyYearsIsAnswered`.

**Limit.** History that a release up to 0.6.1 has placed alternates week by week. Twenty years of 200 series are refused until the cluster has moved it into spans.
