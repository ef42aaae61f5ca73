# A full record of bars drops posts of other series

State: open

**Found by** a model that read [the design](../../docs/internals/erasing.md#the-record-of-bars).

**How it showed.** Posts lay in a paused node while 300 deletes each named 1,000 other series of their group. 100 of 100 were dropped, and counted. After 30 such deletes, none was.

**Cause.** The record keeps 2 MiB of extents, and 128 KiB of those over an hour old. The oldest then merge into one that has all series.

**Fix.** None was built. A paused or cut-off node can hold a post for any time, and no other knows of it. To judge it exactly, a group must know every series that was named since, which no bounded memory can.
A larger record or a filter of hashes only moves the limit, and forgetting an extent lets posts undo deletes. A fix needs the old extents in files that are copied, split and moved with the group.

**Tests.** `TestAFullRecordKeepsOutNoPostOfAnotherSeries` is expected to fail.

**Cost.** None.
