# A long late write stalls a group that has thousands of slices

State: fixed

**Found by** the independent history check, with windows of 6 s. Release 0.6.1 has the same code.

**How it showed.** Applying waited 1 to 6 s for the state's lock, the watchdog gave up the node's leads, and writes got 503 through healthy nodes. Nothing was lost.

**Cause.** The leader asked each slice that a column overlaps whether it lacks all of the column's times. So a write cost its slices times its points, under the lock.

**Fix.** A slice is asked only about the times in its span. For 100,000 points between those of 2,000 slices, `BenchmarkRulingOutManyFiles` went from 1.5 to 1.8 s to 1.3 ms.

**Test.** `TestAFileIsAskedOnlyAboutTimesInItsSpan`.
