# A filter on a report's days makes SQL read every row

State: open

Covers: filter_on_a_report_reads_all_rows

**Found by** a tester of 0.7.0, a model.

**How it shows.** A daily `avg` is computed by the cluster. Wrapped in `SELECT * FROM (...) WHERE day >= ...`, as BI tools do, it exports the raw rows of all time. The answer is right. `HAVING` does the same.

**Cause.** The condition moves below the aggregate, as one on `date_trunc('day', time)`. The pushdown takes that neither for a bound of the range nor for a condition on groups.

**Fix.** None for `avg` and its like. For `energy`, which used to be refused there, the condition now stays above the aggregate.

**Test.** `TestAFilterOnAReportsDaysLeavesItToTheCluster` is expected to fail.
