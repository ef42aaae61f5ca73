# Storing Prometheus' stale markers

An alert that fired twice for five minutes came back from `states` as one span of two hours, because the marker that ends a series was skipped
like any NaN. A marker must end a held value, be as durable as a point, show nowhere, and leave its time free.

| Option | For | Against |
|---|---|---|
| A NaN among the series' points | No further series | Every sampler, summary, level and count must skip it, on the dashboard's path. It takes its time |
| A reserved string in the field's text | Ends numbers already | It takes the time from real text, and every reader of text must hide it |
| A list in the group's state | Small | Its own log entries, checkpoints, deletes, transfers, backups and expiry, and memory without a bound |
| A third series of the field, with a mark on its name | Replays, late arrival, seals, deletes, moves, backups and offloading work unchanged | It must be hidden, and takes room in the index |

The last was chosen. One case in the choice of a read's series hides it, and `Series.Enders` names it. The rest is where points are counted: a
write's replays and refusals, a delete, and a restore.

- **A replacement leaves markers**, as it leaves text. Erasing them was the first plan. But exporting, correcting and importing a span would then
  join an alert's episodes again, while a marker that stays among denser points ends a value for one interval at most.
- **A rename must move them**, and is a client. So an export can ask for them by the type `stale`, and bulk writes and replacements take such rows.
  The Arrow reader refuses those rows unless its caller asks, or `import` would store them as zeros.
- **A full index refuses a series' first marker** as `no_room`. Skipping it would be a silent wrong answer, and letting it past the limit could
  nearly double an index whose targets all go away.
- **Replays of markers are taken out at the gateway**, not in the receipt. Groups use a receipt's replays to find writes that a delete has overtaken.
- A backup of a cluster at version 7 has that version, since 0.6.1 would restore markers as zeros under a name that is not UTF-8.

A marker's series costs what any series of a known device does, and only for fields that have ended once.
