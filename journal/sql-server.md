# SQL's server: tables from the cluster, and what clients need
Status: current. [sql-engine](sql-engine.md) has the engine and the design, and [sql-pushdown](sql-pushdown.md) what the cluster works out.

The figures are of one node with 40,000 turbines of 60 sensors, which is 2.4 million series of two sealed points each. The node, `shardline sql` and the client shared two cores of a busy machine.

## The schema

Every statement needs its tables' columns at its own snapshot, and SQL may add only 10 ms. A listing reduced to names and label sets gives them, but it went through every series: 63 to 114 ms for 120,000.

| Option | Why not, or what it gave |
|---|---|
| Keep the schema in `shardline sql` | A new field would be missing from a fresh snapshot, and nothing says when one has come |
| Look up only the tables that are named | The large table is the one that is named |
| Compare each device's list of names with the last one's | Not built. It is still four cache misses for each device, which we put at 12 ms |
| Keep lists by shape in the index | Not built. Each new series would pay, and each would take 8 bytes more, also where SQL is never used |
| **Remember, at the first look-up, between which IDs each shape lies** | Built, in `state/shapes.go` |

A shape is a name, a source and a set of label names. **A listing may leave out a series only if another of its shape is listed and surely has a point.** What is remembered only says where to search, so deletes, expiry and moves need not tell it anything.
It is one more structure that replaces none, of at most 1 MiB in a group. InfluxQL's look-ups of all time use it too.

| Selector, three runs in turn | Every series, ms | By shape, ms |
|---|---|---|
| All | 583 to 725 | 2.6 to 13. The first after a start took 85 |
| `site=~"S7.*"` | 133 to 170 | 2.6 to 3.5 |
| A pattern that matches nothing | 50 to 66 | **69 to 75** |

The first column is the same program, asked for a range, which takes the old way. The last row took 240 ms at first, when the search gave up only after half of the series. It now gives up after as many tries as there are devices.
A series whose runs are all shelved is never sure without its manifest, so a table that nothing has written to for long may still cost a full pass. That was not measured.

## Rows from exports

An export comes field by field, and a row needs all fields of a device. An export for each field, merged as they stream, would need 60 of a node's few places for exports.
So a scan reads pages of up to 16 MiB. It tries the whole table, then fewer devices, and then less of one device's time, and drops a page that overflows. Counting first would cost a request for every page.

- A selector for each device spent a quarter of the node's CPU on parsing. Devices that differ in one label now share one, and two fields of the fleet went from 3.5 to 4.3 s to 2.1 to 2.4. Their plain export takes 0.9 to 1.2.
- All 60 fields took 39 s, in one run, and their plain export 55. The process stayed under 300 MB.
- `SELECT * … LIMIT 10` took 1.5 to 1.7 s, since an export and a list of devices each begin with a pass over all series. A scan now first lists 1,000 devices of one field, and begins with those if there are more. That takes 83 to 99 ms.
  It costs a small scan one more request: one turbine's rows took 5 to 12 ms before and 10 after, and the two fields 2.4 to 2.6 s.
- With a page smaller than one row, empty windows shrank to 1 ns and the scan never ended. An empty page now always grows.

`sampled` uses `states`, and so needs no new reducer and agrees with it on holds and text. Where points are far denser than steps, it asks for each step's nanosecond by itself. The costs that choose between the two are estimates.

## What SQL adds

| Three to five runs in turn | HTTP, ms | SQL, ms |
|---|---|---|
| One turbine's maximum | 1.1 to 1.4 | 3.1 to 3.8. Before shapes, 630 to 900 |
| The top 20 of 40,000 maxima | 206 to 411, undecoded | **364 to 553** |

The second misses its target of 10 ms and a tenth. The process spends about 105 ms of CPU on those 40,000 series, and `GOGC=400` changed nothing. Decoding their JSON took 210 ms with package json, and takes 57 with a reader of our own.
What stands in the way is that all 40,000 cross to be sorted. The node would have to keep the top 20.

## What real clients needed

The versions were psql 15.18, pgx 5.14.1, psycopg 3.2.3, SQLAlchemy 2.1.4 and 2.0.50 on psycopg and 1.4.46 on psycopg2 2.9.5, JDBC 42.5.5, ODBC 13.02 through pyodbc, ADBC 0.11.0, and Superset 4.1.2 through its API.

No statement is recognised by its text. Once the catalogue had PostgreSQL's columns, psql's `\d`, ODBC and Superset worked at once. The others needed these.

| Client | Needed |
|---|---|
| SQLAlchemy | `to_regtype`, a `json_build_object` that only binds, a parameter of the type `regclass`, and in 2.1 the setting `default_table_access_method` |
| ADBC | The names of the types' receive functions. It also trusts the order of a join that has no `ORDER BY`, and so shuffled a table's columns. A join with a small right side now keeps the left's order |
| JDBC | `_pg_expandarray`, and `name \|\| '_'`, which the binder took for an array |
| Grafana, Power BI | `parse_ident`, and that same operator. Sixteen statements like theirs, most of them retyped from their sources and users' logs, were run once. The test has the same constructs in our own words |

conda-forge's Superset 4.1.2 starts only with `flask-limiter<3.13` and `setuptools<80`, and we also held `marshmallow<4`. Its ADBC 0.11 lacks `importlib_resources`, and does not install beside CI's Python 3.13. So CI runs neither.

`pgwire/testdata/scripts.txt` has PostgreSQL's own answers to some 90 exchanges of messages, and both servers are held to them. One difference is known: `SET x TO DEFAULT` is tagged `RESET`.
