# In WHERE, / does not truncate a field that was written as an integer

State: open
Covers: where_integer_division

Found by the tester of clients and connectors, a model.

**How it shows.** With `k=8i` and `k=9i`, `WHERE k / 2 = 4` holds for one point, and in InfluxDB for both.

**Cause.** Every value is stored as a float, and its type is not kept. `SHOW FIELD KEYS` says `float`, and the answer is InfluxDB's for a float field.

**What is done.** `k::integer / 2` and a subquery's counts divide as in InfluxDB, and the manual lists the difference.

**Why it is open.** Points that are stored carry no type, so no fix can reach them. Truncating where all values are whole would be wrong for floats such as `wind=7`, and refusing `/` would break right statements.

**Test.** `TestIntegerFieldsDivideInWhereAsInInfluxDB`, which is expected to fail.
