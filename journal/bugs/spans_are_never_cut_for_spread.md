# A span is never cut up to spread a series

State: fixed

Covers: added_node_leaves_whole_series, backfill_puts_whole_series_on_three_nodes

**Found by** a tester of 0.7.0, a model.

**How it shows.** Two years of an old series merge on three nodes, and a fourth is added. Two nodes keep all of it for good.
Or, on six nodes, a series gets its first and last point, and later the 57 weeks from one to the other. Three nodes then store all of it.

**Cause.** `keepSpread` judges a series only as it enters a span. A series leaves a span for its size or its retention, but not because new nodes or new points would now let it be spread.

**Fix.** One rule, in `upkeep/span_spread.go`: no series lies in a wide span if a holder then has all of it, though that node would lack a window between the series' first and last point there.
A run says only where it begins and ends, so the rule takes every window between for one with points. Entering and leaving go by the same measure, so a series never goes to and fro. It made a special case for stripes needless.

| Not built | Why |
|---|---|
| Cutting only series with five windows in a row | A run does not show that, and a series that was cut on a guess would merge again |
| Leaving when a node has all in and beside the widest span, as for entering | A fourth node would have a part of every long history rewritten. Leaving therefore looks at all runs, the nearest first |
| Looking only after a change of nodes or a load | A new leader does not know of those |

**Cost.** A leader reads the runs of its wide slices once after it starts. A series with a few points far apart may keep a run for each.

**Tests.** `TestNoNodeKeepsAWholeSeriesWhateverItsPast` puts seeded loads into any spans while the nodes change. `TestALongHistoryIsNotRewrittenWhenTheClusterChanges` bounds the cost. The two cases above have a test each.
