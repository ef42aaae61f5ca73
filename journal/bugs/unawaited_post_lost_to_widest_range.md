# A new leader dropped a post that lay between the spans of a replacement

State: fixed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** A post waited in a paused node while earlier and later spans were replaced. The leader restarted, and the post was dropped.

**Cause.** The bar stated all the series from the earliest time to the latest. The spans were only in the old leader's memory.

**Fix.** A bar states each span, for the record of [late_write_undoes_erasure_after_move](late_write_undoes_erasure_after_move.md).

**Tests.** `TestAnExtentHasJustItsSeriesKindsAndTimes` fails under the mutant `bars-spans`. `TestAnErasureKeepsOutJustTheEarlierPostsThatItNames` has the restarts.

**Cost.** Up to 28 bytes for each span in the bar.
