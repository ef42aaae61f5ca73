# A late point misses the end of a chain whose middle has expired

State: open

**Found by** the author of [final results](../final-results.md), a model.

**How it showed.** Raw points and daily sums were kept for good, and the hourly sums between them for a short time. A point came later than that, and its day's sum stayed as it was.

**Cause.** The day's window has lost its hourly sums, so it is final. The late hour's sum is too old to store.

**Why it is open.** Two promises meet here. Statistics follow late points, and a final one changes only if it is deleted or expires. The day's sum is final, since its own source has lost points, so any way to make it follow breaks the second.
That one is kept, because a final statistic may be the only record of what it sums.

**No answer keeps all promises.** Take a day whose hourly sums have expired, and a late point in it. The point must be stored, as its own retention keeps it. The hourly sums must be gone within a minute of their cut-off, and the late hour's is too old to store.
The day's sum is then either changed, though it is final, or not, though a point has come. So each fix gives up one promise, and the table has what each would give up.

| Option | Why it lost |
|---|---|
| Add the late hour's change | It needs the old hourly sum, which is gone, and does nothing for a rank or a deleted maximum |
| Work the day out from the raw points, by way of hourly sums in memory | It changes a final statistic. That is right only if the expired sums were those of today's raw points, under today's definition and scope of the first rule. Nothing records which definition wrote a sum, so it could replace a right result with one of other data |
| Let the hourly sums wait for as long as their raw points may change | Under raw points that are kept for good they would never expire, against their retention rule |
| Refuse the late point | It loses a raw point for the sake of a statistic |
| Erase the day's sum, or refuse to show it | It hides a final statistic, which is right for all points that had come when its hours expired |
| Refuse such a chain, or such a retention rule | To keep the finer statistics for less long is a reason to have a chain. Clusters of 0.7.0 have such rules already |
| Count the day in `rule list` | A mark has only a device and a span, and a change of the rule marks all history. With no hourly sum to compare, the rule cannot tell a changed day from the others, and would count them all |

None was built. A rule that reads the raw points, in place of a chain, has no such gap.

**Test.** `TestALatePointReachesTheEndOfAChainWhoseMiddleHasExpired`, which is expected to fail.
