# A filter on a report's days makes SQL read every row

State: fixed

Covers: filter_on_a_report_reads_all_rows

**Found by** a tester of 0.7.0, a model.

**How it shows.** A daily `avg` is computed by the cluster. Wrapped in `SELECT * FROM (...) WHERE day >= ...`, as BI tools do, it exports the raw rows of all time. The answer is right. `HAVING` does the same.

**Cause.** The condition moves below the aggregate, as one on `date_trunc('day', time)`. The pushdown takes that neither for a bound of the range nor for a condition on groups.

**Fix.** A condition that follows from a report's keys keeps or drops whole groups, so it is tested on the cluster's answer. A comparison of a rounded time with a constant also narrows the range, with two days to spare for any zone. The condition stays, so the range need only be wide enough.
`energy` and `time_weighted_mean` draw lines across windows. A filter on their days stays above the aggregate, and the cluster computes all days.

**Test.** `TestAFilterOnAReportsDaysLeavesItToTheCluster` compares 400 random filtered reports with the same rows in memory, around changes of the clocks.
