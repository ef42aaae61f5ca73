# InfluxQL took `_tagKey` for a tag, and three differences were not listed

State: fixed
Covers: influxql_unlisted_differences

**Found by** the tester of clients and connectors, a model.

**How it showed.** `SHOW TAG VALUES ... WHERE _tagKey = 'tb'` was empty, with status 200. `top` with `LIMIT`, `SLIMIT` in a subquery and `GROUP BY` a renamed tag differed from influxd.

**Cause.** Of InfluxDB's own names only `_name` was refused. In the other three the tester judged influxd to be at fault.

**Fix.** `_tagKey` is a named error. The manual lists the other three, and the program is unchanged there, so the script still exits 1.

**Test.** A row for `_tagKey` in the test of refused statements, in `handler_test.go`.

**Cost.** None.
