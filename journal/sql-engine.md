# SQL: the libraries, the engine and the design
Status: current. It is the trial and the design, whose packages have since grown. [sql-evaluator](sql-evaluator.md), [sql-server](sql-server.md) and [sql-pushdown](sql-pushdown.md) have what was built.

## The problem

Analysts' tools speak PostgreSQL's protocol. `shardline sql` is to give what PostgreSQL 15 gives on a table of the points, or refuse with `0A000`.
The cluster can filter, divide into windows and aggregate. Something else must do the rest of a statement, and the binary must still build without cgo.

## The choice

| Part | Choice | Why |
|---|---|---|
| Protocol | `pgproto3` and `pgtype`, of `jackc/pgx/v5` 5.14.1 | They have every message, and the binary formats |
| Parser | [Our own](#our-own-parser), for the part that only reads | The trial chose `wasilibs/go-pgquery`, which we then could not get |
| Engine | Our own typed evaluator, which refuses whatever it has no rule for | SQLite answered 16% of random statements wrongly, and ours none |
| `numeric` | The integers of `cockroachdb/apd/v3`, with PostgreSQL's scales | `2.5`, `avg` of integers and `extract` are of that type |

The trial programs are in `experiments/lost/sql-engines.patch`. The reference was Debian's PostgreSQL 15.18 on loopback, in the locale `C`.

## What the libraries cost

Each is alone in a program of 5.4 MB that has `net/http` and protobuf. It was built once, without cgo, on two cores of a busy machine, with only the rows above it in the cache.
The last column is the time of its packages' `init`, which every node and command would pay, in three runs.

| Library | Adds | Build, wall and CPU | At each start |
|---|---|---|---|
| `pgproto3` and `pgtype` | 4.9 MB | 8 s, 13 s | Nothing measurable |
| `jeroenrinzema/psql-wire` 0.20.0 | 4.5 MB | 2 s, 3 s more, as it uses `pgtype` | Not measured |
| `go-pgquery` | 10.3 MB | 11 s, 20 s | 1.5 ms |
| `modernc.org/sqlite` 1.64.0 | 6.6 MB | 26 s, 41 s | 0.5 ms |
| `cockroachdb-parser` 0.25.2 | 32.8 MB | 109 s with its downloads, 114 s | 12 ms and 3 MiB |

With the chosen libraries linked in, `shardline` grew from 80.3 to 93.2 MB, and still built without cgo.

`psql-wire` would save us the loop over messages, but its source has no `CopyOut`, and ADBC reads every result by `COPY TO`.

## The parser

| | `go-pgquery` | `cockroachdb-parser` |
|---|---|---|
| Refused, of 63 statements that clients sent | 0 | 2 |
| Refused, of 12,585 queries from PostgreSQL's regression tests in which 15 reports no syntax error | 6 | 1,072 |
| CPU for a client's statement, in three runs | 0.32 to 0.48 ms | 0.13 to 0.17 ms |
| The first call | 2.1 to 2.2 s and 258 MiB | 0.3 ms |

Two ports of the grammar to Go would have no such first call, but neither was run. `pgplex/pgparser` could not be fetched. `multigres` 0.1.1 needs Go 1.26.12, and is a whole database proxy in one module. The queries of the second row are from its test data.

`go-pgquery` runs C as WebAssembly, which it compiles at the first call. It has three traps.

- **Depth.** `1+1+…` parses with 3,000 terms, and panics with 5,000. As JSON, thirty parses of 30,000 terms had not ended after 20 s. No call can be cancelled, and all share one memory, though 990 parses beside ten panics were right.
  So bound the bytes, and the depth as counted from `Scan`'s tokens, before parsing. Recover from a panic too.
- **Each call at once keeps a stack** of 1 MiB for good, so let only a few in.
- **The grammar is that of 17.** Version 15 refuses `1_000`, `0x10` and a subquery without an alias, so we must refuse those ourselves.

### Our own parser

When the work began, the module proxy refused `go-pgquery` at the trial's commit, and it has no tagged version. So it is not used.
We did not ask for `cockroachdb-parser` again. By the trial above it cannot parse two statements that clients send, and every node would carry its 33 MB and 12 ms.

`sql/syntax` descends recursively, in 2,000 lines. It has no first call, bounds its own depth, and parses and binds a ranking in 78 µs. It cannot meet a member that it has no rule for.
The price is that we keep a grammar, and cannot always tell a syntax error from syntax that we lack: at an unexpected keyword it says that it may be either, with `0A000`.
[The engine's entry](sql-evaluator.md) has how it is compared with PostgreSQL's.

## The engine

Three seeds each gave 5,000 statements `SELECT expression FROM t ORDER BY 1`, over integers, floats, text, booleans and times, on tables of four rows with nulls, zeros and huge values.
SQLite had `case_sensitive_like`, and types were not compared. Where PostgreSQL raises an error, any error counts as right.

| Of 15,000 | Right | Refused | **Other rows** | **Rows in place of an error** |
|---|---|---|---|---|
| SQLite | 5,309 | 2,681 | 5,829 | 1,181 |
| SQLite, with `NULLS LAST` added | 9,946 | 2,681 | 1,192 | 1,181 |
| Our evaluator, of 290 lines | 12,533 | 2,467 | 0 | 0 |

| | PostgreSQL | SQLite |
|---|---|---|
| Division by zero, or an integer's overflow | An error | Null, or a float |
| Nulls in `ORDER BY` | Last | First |
| `round` of the float 0.5, and 9.75 as a `bigint` | 0, and 10 | 1, and 9 |
| The float 0 as text | `0` | `0.0` |
| `'a_b' LIKE 'a\_%'` | True | False |
| Times | A type | None, and no `date_trunc` |

| Filter, multiply and sum 2 million rows into 1,008 groups | Million rows a CPU-second, three runs in turn |
|---|---|
| SQLite, from a virtual table | 0.92 to 1.08 |
| SQLite, with the one `*` replaced by a function in Go | 0.75 to 0.81 |
| Our closures, row by row | 3.9 to 4.4 |

SQLite can be made right, by replacing each operator and cast with a function of ours. But choosing the function takes PostgreSQL's types, and so does the protocol, which describes a result before it runs.
So the binder and the functions are ours either way. SQLite would add only joins, sorts and windows, and what we forgot to replace would be wrong, where in our own engine it is refused.

The trial is kind to us: one author wrote the generator and the evaluator, knowing PostgreSQL's rules. It has no joins, aggregates, windows, zones or `numeric`, which are the larger part of the work.
Our evaluator refused fractions such as `2.5`, floats as text, and months. `dolthub/go-mysql-server` was not run, since it has MySQL's types and rules. DuckDB needs cgo.

These rules of PostgreSQL surprised us, and each was run.

- `round(2.5)` is 3, but as a float 2. `round(float8, int)` does not exist. `1/3.0` has 20 decimals, and `7/2.0` has 16.
- In `C`, `upper` and `ILIKE` know only ASCII. In a pattern, `.` matches a newline, and `\b` is not a word's edge.
- A constant `1/0` fails even in a branch of `CASE` that no row takes, but `false AND 1/0 = 1` is false.
- `SET timezone = '+01:00'` is an hour **west** of Greenwich. For the cluster, that text is east.
- In Havana on 2024-11-03, `date_trunc('day', t)` of the first 00:30 is the second midnight, which is after `t`.

## What clients send

From the server's log, and for pgx from its trace. psycopg 3 under SQLAlchemy 2, pandas, JDBC, ODBC, ADBC and Superset were run [only later](sql-server.md#what-real-clients-needed).

| Client | Sends | So we need |
|---|---|---|
| psql 15, `\dt` | One join of `pg_class`, `pg_namespace` and `pg_am` | `LEFT JOIN`, `CASE`, `!~`, `pg_table_is_visible`, `pg_get_userbyid` |
| psql 15, `\d` | Eight statements. They add `pg_attribute`, `pg_attrdef`, `pg_type`, `pg_collation`, `pg_policy`, `pg_roles`, `pg_statistic_ext`, `pg_inherits` and three tables of publications | Correlated subqueries, `UNION`, `OPERATOR(pg_catalog.~)`, `COLLATE`, `format_type`, `oid = '16388'`, `regclass`, arrays |
| pgx 5.14 | Nothing on connecting. `-- ping`. A named Parse **with no types**, Describe, and then Bind with binary values and results | The empty query, parameters' types by inference, `= ANY($1)` of `text[]`, `LIMIT $1` |
| psycopg 3.1.7 | `BEGIN`, and unnamed statements with parameters. A named cursor is `DECLARE`, `FETCH FORWARD` and `CLOSE` | Transaction states, and cursors |
| SQLAlchemy 1.4.46 with psycopg2 2.9.5 | On connecting `pg_type` for `hstore`, `version()`, `current_schema()`, `show transaction isolation level` and `show standard_conforming_strings`. Eleven statements to reflect a table. Values are inlined, as in `'…'::timestamp` | `pg_description`, `pg_sequence`, `pg_enum`, `pg_index`, `pg_constraint`, `unnest` in a select list, `json_build_object`, and `timestamp` beside `timestamptz` |

Nearly all that is exotic here is evaluated only on rows of catalogues that are always empty for us. So such a function has a signature and no body: it binds, and refuses if a row ever reaches it.
Catalogues are then ordinary tables of the one engine, and no statement is recognised by its text, which changes with each client's version.

## The design

`shardline sql` is a client of the cluster. Each connection has a `client.Client` with the password as its token, over one shared transport. The process has no token of its own, and keeps nothing between statements.
So scopes, budgets and admission stay where every language meets them, in the node: `gateway.begin` takes the caller's scope, and fails if there is no caller.

We do not run a `plan.Session` in that process. Its `Statement` has InfluxDB's rules, and holds at most 2 million cells, which cannot stream.

### Packages

`internal/sql` is a layer after `api`. Each package imports only those above it in this table.

| Package | Job | Offers |
|---|---|---|
| `value` | Types with their OIDs, values, text and binary forms, and errors | `Type`, `Value`, `Column`, `Settings`, `Error{Code, Message, Position}` |
| `tree` | A bound statement, as plain data | The expressions `Column`, `Const`, `Param`, `Call`, `Case` and `Subquery`. The nodes `Scan`, `Filter`, `Project`, `Aggregate`, `Window`, `Join`, `Sort`, `Limit`, `Distinct`, `Union` and `With`. The interfaces below |
| `function` | One table of operators, casts, functions and aggregates, by signature | `Resolve(name, types)` |
| `bind` | Parses, and resolves names and types. It alone sees the parser's tree, and refuses any member of it that is set and that it has not read | `Parse(text) ([]Command, error)`, `Bind(ctx, query, Catalog, paramTypes) (tree.Query, error)` |
| `exec` | Runs a tree, within a budget of memory | `Run(ctx, tree.Node, Settings) (Rows, error)`, `Explain(tree.Node)` |
| `source` | The cluster's tables and table functions, at one snapshot | `Open(ctx, client, database) (*Snapshot, error)`, which is a `Catalog` with a `Close` |
| `pushdown` | Replaces parts of a tree by scans that do more. It has no I/O | `Rewrite(tree.Node, Settings) tree.Node`, once parameters are known |
| `catalog` | `pg_catalog` and `information_schema` | `Over(Catalog) Catalog` |
| `pgwire` | Connections, TLS, portals, cursors, `COPY TO`, `SET`, `SHOW` and cancelling | `Serve(ctx, listener, Config)` |

```go
type Catalog interface {
	Tables(ctx context.Context) ([]string, error)
	Table(ctx context.Context, schema, name string) (Table, error)
	Call(ctx context.Context, name string, args []Expr) (Table, error) // a table function
}

type Table interface {
	Columns() []value.Column
	Scan(ctx context.Context, columns []int) (Rows, error)
	Explain() string // the request that a scan sends
}

type Rows interface {
	Next(ctx context.Context) ([][]value.Value, error) // some rows, which last until the next call; or io.EOF
	Close()
}
```

Filters, projections and limits stream. Sorts, groups, windows and a join's smaller side draw on one budget of the process, and fail with `53200` past it. A sort under a `LIMIT` keeps only that many rows.
`sum` and `avg` of floats use `exact.Total`, so an answer has the same bits whether or not it was pushed down.

### One snapshot, within the token's scope

1. Signing in is one look-up with the token. A 401 becomes `28P01`.
2. A statement begins by asking for its tables' columns. That answer's snapshot goes into every later request, also of table functions, and `now()` is fixed once.
3. The snapshot is renewed until the statement's portal closes, by what is now `client.keepSnapshot`. An idle portal is closed after a limit, as it pins slices.
4. Every selector has `_db`, `_rp` and `_measurement`, with both spellings of `_none`. The node adds the scope, so a table or column outside it does not exist.
5. A failed page ends the statement with an error, also after rows were sent. Nothing starts again at a newer snapshot. A cancel ends the context, and with it the requests.
6. A prepared statement is bound again at each run, and fails with `0A000` if its columns have changed. Each statement of a transaction has its own snapshot, so a stricter level than `READ COMMITTED` is refused.

### What is pushed down

A part is pushed down only if that cannot change the answer. The seeded test against PostgreSQL runs each statement with and without `Rewrite`.

| SQL | Plan | Mind |
|---|---|---|
| Bounds on `time` or `time_ns` | The range | `time` is rounded down, so `time <= t` ends at `t` + 1 µs, and `time > t` starts there |
| `=`, `<>`, `IN`, `LIKE` and `IS NULL` on labels | Selectors | An absent label is null. `id <> 'A'` also needs `id!=""`: without it, the series that lack `id` came too |
| Other conditions on labels alone | List the values, test them here, and select those that pass | |
| `count`, `sum`, `avg`, `min`, `max`, first and last of a field, by labels and `date_bin` | `AggregatePages`, with `by` and `every` | Only if the origin is a multiple of the width from 1970. The first window's `t` is cut to the range. A sum beyond float64 comes as null, and must be an error. Of 0 and then -0, `min` is 0 there and -0 in PostgreSQL |
| The same by `date_trunc` | The same, with `timezone` | Only if both rules give the same edges in the range: see Havana |
| Those with a condition on fields | The fold's `Where`, which aggregates over HTTP must gain | Only comparisons, with `NOT` moved inward. Arithmetic there has no errors |
| Energy and the time-weighted mean | The folds of [totals](../docs/reference/totals.md) | Refused unless they can be pushed down |
| `lttb`, states, and held values at even steps | `ChartPages`, `StatesPages`, and aggregates that interpolate | The last needs a reducer for the value at a window's start |
| `DISTINCT` of labels | Look-ups | |
| Anything else | `Export`, joined into rows by device and time | An export comes name by name. So read pages of devices and times that fit the budget, by `within` |

**A row exists if any field of its device has a point then.** So `SELECT power` has a null for a time with only `wind`, `count(*)` is no field's count, and a group with no `power` still comes.
Unless `WHERE` rejects nulls in the fields that are read, a scan needs the times of all fields. An aggregate needs their `count`s, to know its groups. `count(*)` needs the export until a fold counts distinct times.

**A derived series is no substitute for `Where`.** We guessed that it was, and ran it on 0.6.1. Its inputs hold, so `wind > 3` passed two points of `power`, where SQL passes one.
A hold of 1 ns mends that, but `wind > 3 OR power > 15` still lost the row without `wind`, and a division by zero silently dropped its row. InfluxQL's `WHERE`, which is the fold's, was right in both conditions.

The node thus gains two things: a look-up of each measurement's tags and fields, from `Session.Schema`, and a condition for aggregates, from `Condition.Require`. An older node refuses both.
The look-up is the main risk to adding only 10 ms to a request, so measure it first on 40,000 turbines. `Schema` now merges its measurements, so it must also learn to keep them apart.

## The shared names

`query/plan` now decides what a name is (`names.go`), and joins and bounds conditions on values (`condition.go`). InfluxQL asks the store the same questions as before, and only chooses the range, such as whole weeks.

The two compilers of formulas stay in `api/influxql`. They walk its syntax tree and have its rules for integers, and SQL can use neither. What they make, a `formula.Formula`, already knows no language.
InfluxQL also keeps its refusals of doubtful names, and its way of running first and looking for text afterwards. There is still no request type that is free of HTTP, which SQL does not need, since it comes over HTTP.
