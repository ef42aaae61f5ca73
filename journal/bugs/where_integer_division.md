# In WHERE, / does not truncate a field that was written as an integer

State: open
Covers: where_integer_division

Found by the tester of clients and connectors, a model.

**How it shows.** With `k=8i` and `k=9i`, `WHERE k / 2 = 4` holds for one point, and in InfluxDB for both.

**Cause.** Every value is stored as a float, and its type is not kept. `SHOW FIELD KEYS` says `float`, and the answer is InfluxDB's for a float field.

**What is done.** `k::integer / 2` and a subquery's counts divide as in InfluxDB, and the manual lists the difference.

**Why no fix is possible for stored points.** Every release stores `k=8i` and `k=8` as the same bytes, in the log, in slices and in backups. InfluxDB counts 2 for the one and 1 for the other. So any answer that is computed from what is stored is wrong for one of the two writers.
This holds only for points that are already stored. For new ones a fix is possible and is left to try: see the last item below.

**What we weighed.**

- Truncating where all values are whole is wrong for floats such as `wind=7`, and the answer would change when a first fraction arrives.
- Refusing a statement where the two readings differ at some point is never wrong. But `power / 1000 > 1.5` on floats would then fail whenever a value happens to be 1600, so right dashboards would break now and then.
- Keeping the type from now on needs a new field in writes, the log, the index and backups, and a rule for series that get both types, which are accepted today. That is a feature, and older points would still be read as floats. It was not built.

**Test.** `TestIntegerFieldsDivideInWhereAsInInfluxDB`, which is expected to fail.
