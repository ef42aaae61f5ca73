# What InfluxQL means here
Status: current.

## Problem

Grafana's InfluxDB source keeps irregular times, as a sample needs. But InfluxDB has no `lttb`, and several of its habits would
turn an exact sample into a different picture. The rule: give the exact answer or an error.

## Decisions

| Question | InfluxDB's way | Ours | Why |
|---|---|---|---|
| A group with several series | Merge them, then apply the function | An error that names the tag to add | LTTB of a merged series is not any series' chart |
| Several fields | One table, with nulls where times differ | A table each, tagged `_field` | Samples rarely share times, and Grafana breaks the line at every null |
| `tag = 'a' OR time > x` | Treats the time as if under AND | An error | The parser library does this silently; we found it by reading `conditionExpr` |
| Series with no `_db` | | The database `_none` | Matching every database would mix them |

`WHERE` is expanded into alternatives, each a selector, so the home groups filter. The other way, listing a measurement's series and
evaluating the condition at the gateway, would read the whole fleet for one panel. Expansion can explode, so it stops at 256; Grafana's
multi-value variables are one pattern, and cost one. With 600,000 series stored, a pattern of 200 turbines was answered in 12 ms.

## Nulls at gaps

Grafana gives us no sensor rate, and one fixed threshold fails both ways. A few pixels' worth would put a null between all the points of a
ten-minute sensor seen over a day. A multiple of the mean interval is ruined by the outages themselves. So we ask the store for silences
over three points' width, which bounds their number. If the sample is the whole series, we also know its median interval, and drop
silences under five times that. If it is not, the points average closer than one width, and the first rule is right unless the series
changes its rate. A third argument overrides both.

We do not add the points on each side of a gap, as the page does. The rows that are not null are then exactly the sample, and the line stops
at most one bucket early.

## SHOW on a large fleet

We first reduced a listing of series at the gateway, guessing that a cap of 100,000 was generous. But 10,000 turbines of 60 sensors are
600,000 series, and Grafana's editor asks about all of them to learn 60 names. Now each home group strips its series to what the statement
needs (`chart.Reduction`) and drops repeats before it sorts or sends any. On 6 nodes with those 600,000 series:

| Statement | At the gateway (commit "Answer the InfluxQL that Grafana and Telegraf send") | In the home groups |
|---|---|---|
| `SHOW MEASUREMENTS` | 1.5 s: list 100,000, then ask again without the names found | 0.18 s |
| `SHOW FIELD KEYS` | Refused, after 1.2 s | 0.16 s |

Each group still visits every matching series. Reading its index instead would make the cost follow the size of the answer.

## Aggregates, held to influxd

The rules above are for samples. Aggregates and raw fields follow InfluxDB: groups merge, and fields are columns. We read its `query`
package for the rules, left wildcards, column names and arithmetic to the parser's library, and generate statements for both servers.
To merge a group exactly, the store hands over each window's unrounded total. A mean of means, or a sum of rounded sums, would depend on the split.

The first 1,000 statements all agreed, which said more about the generator than the code. 12,000 with more window lengths gave 37
differences. The 25 that we read were of two kinds, and reading the source had shown a third:

| Difference | Cause in InfluxDB 1.6 | What we did |
|---|---|---|
| Extra or shifted rows where clocks change, for `90m`, `2h` and `3h` | It works out windows one way for points and another for fills | One rule: a window begins when the clocks first reach its time |
| `first` without `time()`, where series share the time | It takes one of them, not the greatest as it does with `time()` | Always the greatest |
| `fill(previous)` at the start of a group | The value is left over from the group before | Null: another turbine's reading is no fill |

The generator leaves those three out, and 6,000 statements from a new seed then agreed.

That generator still had one measurement, the same tags on every device, and offsets of a few minutes. [influxql-faults.md](influxql-faults.md) has what it missed.
