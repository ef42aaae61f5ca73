# A span is never cut up to spread a series

State: open

Covers: added_node_leaves_whole_series, backfill_puts_whole_series_on_three_nodes

**Found by** a tester of 0.7.0, a model.

**How it shows.** Two years of an old series merge on three nodes, and a fourth is added. Two nodes keep all of it for good.
Or, on six nodes, a series gets its first and last point, and later the 57 weeks from one to the other. Three nodes then store all of it.

**Cause.** `keepSpread` judges a series only as it enters a span. A series leaves a span for its size or its retention, but not because new nodes or new points would now let it be spread.

**Fix.** None was tried. A survey should take a series out of a span that gives one node all of it.

**Tests.** `TestAFourthNodeLeavesNoneWithAWholeSeries` and `TestABackfillLeavesNoNodeWithAWholeSeries` are expected to fail.
