# Running SQL, and comparing it with PostgreSQL
Status: current.

## The problem

[The design](sql-engine.md) promises PostgreSQL 15's answer or a refusal, from an evaluator of our own. Its trial had no joins, groups, windows, zones or `numeric`.
Rows that the cluster does not aggregate should also pass through about as fast as they arrive.

## Choices

| Choice | Why | What lost |
|---|---|---|
| Nodes push batches, and a coroutine lets the protocol pull | A node is one function, which frees its memory by `defer`. A correlated subquery is compiled once and run again | Iterators, each with its own state to open and close |
| A join reads both sides evenly until one ends, and keeps that one | No table knows its size. It holds at most twice the smaller side | Always keeping the right side, which fails for `top JOIN scada`. The right side still has a head start of 256 KiB, since ADBC trusts the left's order |
| What a correlated subquery reads is scanned once, kept and indexed | A scan is a request to the cluster | A scan for each row. It would need no memory |
| Constants are folded in two steps, the calls that depend on settings last | PostgreSQL raises errors of the first kind while planning, and of the second only for a row | One step. With it and other slips in folding, 14 of 100,000 expressions differed in whether they failed |
| Powers, logarithms and angles are computed with 100 bits, and rounded | The C library nearly always rounds them correctly | Package `math`, which was not tried. Two of 800,000 expressions still differ in the last digit |
| A polymorphic function has a signature for each type | The resolver stays small | It was a wrong guess that this changes nothing: see below |

## The comparisons

`sqltest` starts a PostgreSQL 15 with the same rows, and compares values, types, names and errors. The generators and the engine have one author, so each kind of test was added to reach what the last could not.

| Test | Run by hand | Found |
|---|---|---|
| Expressions on extreme values, some of the wrong type | 800,000, of which 1.2% were refused | When errors of constants are raised. The type of `nullif(varchar, name)`. Go prints the `real` 2^-12 with a last digit of 3, and PostgreSQL with 2 |
| Queries with joins, groups, windows and subqueries | 180,000 after that was mended, of which 54% had rows, 0.1% were refused, and one was too slow for PostgreSQL | After tens of thousands: a bound on a join's key was carried to a column of the same side |
| Every function and operator, on operands of every type | 185,000 that were answered | `array_prepend(name, text[])` had the wrong type, and `max` of equal intervals kept the wrong one. Doubtful polymorphic calls are now refused |
| Written statements with a few tokens changed | 400,000, of which 41,000 were still valid | Three places where we took what PostgreSQL does not, and one the other way |
| Fuzzing, from the text to the rows | A million texts | Nothing |

A client found what the first two missed: `name || 'x'` was taken for prepending to an array. That led to the third.

The last 400,000 expressions had five differences. Two are the last digits above. In two, both sides failed, at different mistakes of one statement.
In one, PostgreSQL failed on a constant in a part of a row comparison that we had folded away.

## What a row costs

`BenchmarkRun` has a million rows in memory. These are nanoseconds for each, in three runs in turn, on two cores of a busy machine. They include the scan's own 19 to 25.

| Statement | At first | Then | By what |
|---|---|---|---|
| `sum` and `count` | 51, 59, 57 | 40, 41, 41 | Each call takes a whole batch, with its argument where it lies |
| Three aggregates by turbine | 98, 108, 112 | 74, 69, 86 | That, and no key is made for a row whose values are copies of the last's |
| `power * 0.001 + wind` | 74, 82, 91 | 65, 64, 64 | Arithmetic on bare floats, done again with care if the result is not finite |
| By local day | 219, 254, 255 | 116, 104, 93 | The result is remembered until the day or the zone's offset ends |
| `DISTINCT ON` | 817, 735, 708 | 132, 120, 114 | One row is kept for each key, and only those are sorted |
| A whole sort | 999, 1297, 1060 | 734, 739, 746 | Each key is first sorted by 64 bits of it |
| Two conditions | 44, 47, 52 | 54, 53, 51 | Nothing changed, so this is the noise |
| The top 20 | 35, 34, 34 | 40, 36, 34 | Nothing changed |
| Filter, multiply and sum by turbine and `date_bin` | 100, 152, 114 | 115, 112, 94 | No clear gain, nor later from remembering the window |
| A million groups | 1192, 1217, 1146 | 1212, 1224, 1174 | Nothing changed. It is the map's cache misses, and the collector |
| By `floor(extract(epoch …) / 300) * 300` | Not run | 1425, 1267, 1296 | `numeric` allocates at each step. A table of powers of ten gained nothing that we could measure |

Through a cluster of three nodes on the same two cores, with 27.6 million rows of one field, in seconds:

| | Before | With the table read ahead on another goroutine, and faster filters |
|---|---|---|
| Only counting the rows | 1.9, 2.0, 2.3 | 1.7, 1.7, 2.1 |
| The top 20 | 1.9, 2.0, 2.2 | 1.8, 1.9, 1.9 |
| Filter, multiply and sum by turbine and `date_bin` | 4.9, 5.1, 5.1 | 3.3, 3.7, 3.7 |

Reading ahead saves no CPU, and took a fifth more in a query of 2.8 million rows.
So filters and top-N keep up with the rows, and **grouping takes about twice as long as reading them**. Its profile is flat: values of 24 bytes are copied for each call and each key.
The next step is batches of typed columns, from the export's Arrow arrays on, which changes `tree.Rows` and every node.
