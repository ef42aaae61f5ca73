# A kept `m4` line with a step of 12 hours or more gets extra points

State: fixed

`TestLongChartsNeedNoStoreEvenAfterADiskIsLost` got three points too many, the third time that it asked for one chart. No release had kept lines.

**Cause.** Lines of steps up to 6 hours are cut between columns. Wider ones are cut every 256 points, so a kept line's open block could begin inside its last column. Later points of that column were then merged with only a part of it.

**Fix.** Such a line is not kept. `TestALineOfWideColumnsGoesOnFromWhereverItWasKept` tries every end.
