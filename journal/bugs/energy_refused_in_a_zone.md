# A farm's energy was refused with `tz()`, or for some of its turbines

State: fixed
Covers: new

**Found by** a tester, a model, which asked for 30 days of 24 counters at 1 Hz.

**How it showed.** `sum` over a subquery of `non_negative_difference` took 0.6 s. With `tz()`, or with `turbine =~ /T1|T2/` outside the subquery, it was refused as needing 2,492 MiB.

**Cause.** Both took the subquery's table. A zone's windows began with a look for its first row, and a fold of rises was used only if the outer statement took every series.

**Fix.** Rises keep their points' times, so a bounded range needs no such look, and an open one finds its first window from their sums. The outer filter is applied to the stored series if it takes the same of them as of their groups.
`ORDER BY time DESC` still takes the table, as the subquery then runs backwards, unless that has `ORDER BY time ASC` of its own.

**Test.** `TestACountersRisesAddUpWhereThePointsLie`.
