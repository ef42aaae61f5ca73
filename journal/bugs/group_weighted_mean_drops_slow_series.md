# A group's lines were not its series' lines

State: fixed
Covers: group_weighted_mean_drops_slow_series, group_integral_not_the_sum

Found by the testers of reads and of InfluxQL, which are models.

**How it showed.** Sensors constant at 10 and 30 had a `time_weighted_mean` of 10 in each window where the slower had no point. A farm's hourly `integral` had 1,200 kWh that no turbine had.

**Cause.** A line was drawn only in the windows of its two points, which is enough for one series alone. InfluxDB's rule that drops a last window which ends at its start was applied after the series had been merged.

**Fix.** The `Folder` leaves such lines to the `Collector`, by ending a part of the stretch (`leavesLine`). The `Collector` draws them through the windows that turn out to have points, and applies InfluxDB's rule to each series (`fold/lines.go`).
With `by`, a series that is named as an object and has no points also comes, empty, as it does without.

**Tests.** `TestAGroupsWeightedMeanHasEveryLineThatCrossesTheWindow`, `TestAGroupsIntegralIsTheSumOfItsSeries`, `TestAGroupsWeightedMeanWaitsForTheUpgrade`, `TestGroupsOfTheAPI`.

**Cost.** A series that is slower than the windows sends 48 more bytes for each point, which count in the budget. The gateway's work grows with series times windows, and is priced.
An older node would still leave lines out, so such a mean of several series is refused until the cluster has version 4. Until then, an older node may still give the integral's extra area.

**Not taken.** Workers could write a cell for each window that a line crosses. A year's outage by `1s` would then cost 31 million cells, though none of them comes.

The tester of this fix reported that refusal as upgrade_refuses_weighted_mean, since a rolling upgrade should fail no request. We keep it as the fix's cost: the other choice is an answer that may be wrong. The changelog says so.
