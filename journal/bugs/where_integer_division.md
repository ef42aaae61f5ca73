# In WHERE, / does not truncate a field that was written as an integer

State: open
Covers: where_integer_division

Found by the tester of clients and connectors, a model.

**How it shows.** With `k=8i` and `k=9i`, `WHERE k / 2 = 4` holds for one point, and in InfluxDB for both.

**Cause.** Every value is stored as a float, and its type is not kept. `SHOW FIELD KEYS` says `float`, and the answer is InfluxDB's for a float field.

**What is done.** `k::integer / 2` and a subquery's counts divide as in InfluxDB, and the manual lists the difference.

**Why no fix is possible for stored points.** Every release stores `k=8i` and `k=8` as the same bytes, in the log, in slices and in backups. InfluxDB counts 2 for the one and 1 for the other. So any answer that is computed from what is stored is wrong for one of the two writers.

**Why no error can take its place.** The two readings differ only where a field's values are whole, and each such field has a twin that was written as floats. For the twin, release 0.4.0 gives InfluxDB's rows, as its manual promises, and we saw it do so.
The cluster holds the same for both, and takes one as a replay of the other. So whatever refuses or changes the wrong answer also refuses or changes the twin's right one. Only a stored type can tell them apart, and only for new points.

**What we tried.** A script in front of a real node asked further statements to decide on a refusal. It ran `field / 10 > median / 10` on the 77 fields of four real sensor files, all stored from CSV, so that every answer was right.

| Refuse if | Right answers refused |
|---|---|
| A field is divided by an integer, which needs no trial | 77 |
| The readings differ at some whole value | 21 |
| They do, and all values in the range are whole | 11, among them a mast's air pressure |

**What we weighed.**

- Truncating where all values are whole is wrong for floats such as `wind=7`, and the answer would change when a first fraction arrives.
- A gateway could remember which fields it has seen with an `i`. The answer would then differ between nodes, and after a restart.
- Keeping the type from now on needs a new field in writes, the log, the index and backups, and a rule for series that get both types, which are accepted today. That is a feature, and older points would still be read as floats. It was not built.

**Tests.** `TestIntegerFieldsDivideInWhereAsInInfluxDB`, which is expected to fail, and its twin `TestWholeFloatsDivideInWhereAsInInfluxDB`.
