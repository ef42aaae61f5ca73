# Late points at times of their own could take the index past its limit

State: fixed
Covers: late_points_widen_rows

**Found by** the model that fixed [merged_history_outgrows_index](merged_history_outgrows_index.md), as a limit of that fix. A later one reproduced it.

**How it showed.** On a node of 256 MiB, one device had 600 weeks of 700 fields, with its group's index 0.22 full. Each field then got one late point in each week, at a time of its own. The index rose to 2.21, and stayed at 1.13 after the merges. New series of that group got 400. No stored point was lost.

**Cause.** Fields that share their times take no rows in the index, and are priced so. A point in a window that its series has is not priced at all, but it gives that run times of its own, which take about 12 bytes.
A merge of devices with their own times may likewise add a row for each stretch, which for [interleaved series](interleaved_series_underpriced.md) is each run.

**Fix.** Runs that outgrow the index are [shelved](../manifests.md), and no longer count against new series. Each way of keeping them in memory gave up something else:

| Way | Gives up |
|---|---|
| Price those points, and refuse them | That a point in a window which its series has is always stored. Senders would drop it |
| Price every new run as a full row, as 0.4.0 did | Wide history that fits: see [no_room_on_empty_index](no_room_on_empty_index.md) |
| Keep only coarse bounds of a run in the index | The exact first and last times, by which queries, deletes and the duplicate check go |

**Tests.** `TestHistoryOfAnyShapeIsStoredAndLeavesTheIndexFree`, in its case of late points at their own times.

**Cost.** None.
