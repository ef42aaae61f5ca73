# InfluxQL's wrong answers, and a request that waited for itself
Status: current.

## A request's memory

Eight statements that each worked alone got 503 together, on an idle node. The request kept each answer's query memory until the last
statement had run, so the later ones queued behind it. One statement could do the same: it asks once for each field of a sample and
each set of functions, and again to close in on a `LIMIT`. Two such requests could also wait for each other.

| Option | Verdict |
|---|---|
| Ask once, for the sum | The cost is known only after planning, and some questions depend on earlier answers |
| Let later questions skip the queue | A special case in admission, and 64 statements would hold 64 budgets |
| Send each result when it is ready | A later statement could no longer answer 503 |
| **Give back before asking again** | Chosen |

Only the last was built. All questions go through one small type, `reader`, which holds at most one share. Lines are copied out of the store's buffers,
and aggregates are merged into their groups before the next question. What is kept meanwhile is outside admission's count, so it needs a bound:
values had one already, and samples now have one of 64 MiB. Many large requests that all wait at once are held back only by the node's brake on its heap.

The fake store now refuses any question while an answer is out, and wipes an answer on release. So every test of the package, and its fuzzer, checks the rule.

## Offsets in a zone

We found a zone's edges and then added the offset in elapsed time, as InfluxDB does. An offset that spans a change of clocks is then an hour off. The comparison
with `influxd` could not see it: its offsets were 5 and 7 minutes, and a reference that shares a fault proves nothing. The offset is now part of the clock time that is waited for.
The test has an oracle of its own, which reads the clocks every five minutes for a year, in six zones.

Reading that code again gave two more faults. Where a zone goes by a yearly rule, Go's `ZoneBounds` ends a leap year a day early, and we then stopped looking for changes.
And `fill(linear)` numbered windows by `t / every`, as InfluxDB does, which gives two of London's days the same number in March. It now counts rows.

## SLIMIT

The report was about a missing tag. The source showed three rules, and we had none of them:

- Groups are ranked by `key|key|value|value`, with only the keys that they have. So a missing tag changes the order, and so does `north-east` beside `north`. The answer's tables go in another order.
- The choice is made in the index, so a group takes a place even if it lacks the field, or has no point in the range.
- Each shard, a week by default, chooses for itself.

We follow the first two, with one listing over the whole weeks of the range. We do not follow the third, which returns more groups than the limit, each with weeks missing.

## OR beside a range

We refused any time under `OR`, since the parser's library silently lifts it out. But Grafana's completion joins the editor's conditions and appends `AND time > ...` with no
parentheses, and means just that lifting. Taking it by the usual precedence would be logical, and would differ from InfluxDB in silence. So that form passes, as does one range repeated in each
alternative, and what cannot mean a range for the whole statement is still refused.

## Errors in chunks

influxdb-python 5.3.1 reads only the lists of a chunk, so an error was no rows. With `chunked=true`, a statement's error is now a 400 for the request. That client raises it, and the `influx` shell prints it.
Sending any number of raw rows in chunks would have fixed one error and left the others silent.

## A wider generator

It now has ten devices in two measurements, missing tags, `SLIMIT`, `SHOW`, `OR`, long offsets and four ways to write a range, beside a list of odd statements. The first 1,500 gave 198 differences. The 60 that we read were of four kinds:

| Difference | What we did |
|---|---|
| `'north' = site` was refused | Accept it |
| Under `fill(0)`, a field that does not exist read as 0 | Null, as in InfluxDB |
| `SLIMIT` chose for each week | Keep ours; every generated device now has points in every week |
| `SHOW MEASUREMENTS` tests each condition on a measurement as a whole | Keep ours |

The odd statements added a measurement named twice, `OFFSET` without `LIMIT`, and `SLIMIT` in `SHOW TAG KEYS`, which InfluxDB ignores. We kept ours for those. Then 20,000 statements from a new seed agreed:
`go test ./internal/e2e -run AgreeWithInfluxd -statements 20000 -statement-seed 7`.
