# A dashboard of twenty years was refused

State: fixed

**Found by** a model that charted 200 series of four points a day. The bill was 130 MiB.

**Cause.** Each week of each series was a piece, at 560 bytes, and each point was billed 64.

**Fix.** Four weeks share their holders, and make one segment. See [long-plans](../long-plans.md).

**Test.** `TestADashboardOfThirtyYearsIsAnswered`.

**Limit.** See [weeks_apart_get_long_chart_refused](weeks_apart_get_long_chart_refused.md).
