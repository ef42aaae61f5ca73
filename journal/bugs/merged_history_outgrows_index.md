# Merges took the index to six times its limit

State: fixed
Covers: merged_history_outgrows_index

**Found by** the model that tested the fix of [write_visible_in_pieces](write_visible_in_pieces.md), which let such a load in.

**How it showed.** At `--memory 256MiB`, 48 devices with 700 fields sent ten years of weekly rows, each device at its own times. After the load had ended, merges took the index to 6.2 times its limit and the node to 333 MiB.
New series got 400, and the tester saw live writes get 503 for over a minute.

**Cause.** All rows of a file's table had one width, set by how far apart the file's times were. One device's fields share their times, so their rows took nothing, and were priced so.
A merge with a second device gave 12 bytes to every series. One late point at a time of its own did the same to rows that were already stored.

**Fix.** A table may be nested: a row for each device, or for each stretch of 16 or more series with equal runs, and below it rows that are only as wide as that stretch needs.
A file gets whichever form is smaller, and new windows are priced the same way. The same load peaks at 0.92 of the index and 195 MiB, and ends at 0.37.

The form shows in snapshots and so in the replicas' hashes. It is used only after a `Begin` has allowed it, which a leader logs from cluster version 4 on. Earlier entries apply as they did.
Until then new windows are priced at their worst, as in 0.4.0.

**What we did not do.** Pricing by the merged row would have refused this load, which fits. Keeping such files apart would have cost a kilobyte for each device and window.

**Tests.** `TestMergedHistoryOfDevicesWithTheirOwnTimesStaysInTheIndex`, `TestADevicesRowsAreNotWidenedByOthers`, `TestNestedTablesKeepEveryRun`, `TestADamagedNestedTableIsRefusedOrReadable` and `TestTablesStayPlainUntilABeginAllowsOthers`, with the mutants in `scripts/mutants/nested.sh`.

**Cost.** Applying a seal or merge goes through its runs once more, and may build two tables. Before the cluster version rises, wide history may get 400 although it would fit.

**What is still not priced.** A merge may add up to about 40 bytes for each stretch. Late points in windows that their series have are never refused, and may [widen the rows of their own device](late_points_widen_rows.md). A table that is already wide stays so until its file is rewritten.
