# What SQL hands to the cluster
Status: current. [sql-engine](sql-engine.md) has the engine, and [tallies](tallies.md) the fleet's totals.

## The rule

A part of a statement goes to the cluster only if that cannot change the answer. Anything else reads rows by export, narrowed as far as is sure.
`TestPushingDownChangesNoAnswer` compares random statements with the engine on the same rows in memory, through seals, late points and a delete.

| Question | Choice | What lost |
|---|---|---|
| Conditions on fields | Aggregates gained `where`, a formula whose names take their values at the point's own time. It has SQL's three values. Only comparisons go, as its arithmetic raises no errors | A derived series holds its inputs, and so passes other rows |
| `date_trunc` in a zone | The cluster's edges are compared with SQL's, window by window, over the range. An open range is first closed at the table's points. Havana's two midnights fail that, and read rows | A list of safe zones would age with the zones' rules |
| Which groups exist | A row needs a point of any field, so the other fields are counted too, unless the answer already has every window, or every value of its one label | Always counting them took 1.6 s for the totals below, and 2.2 for the ranking |
| `count(*)` | Only where one field witnesses every row | **Otherwise it reads every row.** A fold that counts distinct times is not built |
| The first or last text of a group | Each device's is fetched, and they are merged here | We took the cluster's merge for SQL's. It orders strings by their codes, and 7 of 11,990 statements differed where devices shared a time |

Two things are not as a plain reading of SQL would have them, and both are in functions of our own. `first(x, time)` tells the rows of one microsecond apart where the engine takes the greatest value. `energy` brings the windows that a line only passes, which would otherwise be lost from a report's sum.

A BI tool's chart of the top 20 joins the table to a ranking. A subquery with a `LIMIT` of up to 1,000 that picks by a label is therefore run first, also by `EXPLAIN`, and becomes a list. No other aggregate above a join is pushed down.

## Beside DuckDB

`experiments/analysts/compare.sh` ran with three nodes, the SQL server and DuckDB 1.5.1 on the same two cores of a busy host, three times in turn. Each time includes starting the program: 80 to 160 ms for psql, and 40 to 50 for DuckDB.
The figures of 0.6.1 are from single runs on another host.

| ms | 0.6.1 | SQL | HTTP | DuckDB | Target |
|---|---|---|---|---|---|
| Ten-minute totals of 40,000 turbines' week | 6,000 to 10,000 | 596 to 723 | 462 to 511 | 907 to 1,084 | DuckDB's |
| The 20 hottest of those | 500 | **961 to 1,010** | 368 to 451 | 620 to 730 | |
| The 20 hottest of 20 turbines at 1 Hz | | **141 to 156** | 11 to 13 | 221 to 256 | Half of DuckDB's |
| Episodes of the last hour | 3,500 to 4,300 | | **3,150 to 3,630** | | 1,000 |
| A week of power to Parquet | 18,000 | | **8,440 to 8,890** | | 6,000 |

DuckDB first took 6 s for the totals, with `time_bucket` and 32 threads on the two cores. The table has its cheaper form.

- **SQL adds more than 10 ms and a tenth.** The look-up of the schema took 50 to 60 ms for 120,000 series, and an answer of 40,000 series is slow to decode.
- **Episodes** are planned series by series at the gateway, and are first refused and then asked for in pages. No function has over an eighth of the profile, so only planning where the points lie would close the gap.
- **The export** took 21 s here. Its temporary file went from zstd to S2, its pages to zstd's fastest level, for 3% more bytes, and its row groups are encoded side by side. The three were not timed apart. Most of the rest is the library's dictionary, which hashes a label for each row.
