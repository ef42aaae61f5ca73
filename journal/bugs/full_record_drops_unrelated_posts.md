# A full record of bars dropped posts of other series

State: fixed

**Found by** a model that read [the design](../../docs/internals/erasing.md#the-record-of-bars).

**How it showed.** Posts lay in a paused node while 300 deletes each named 1,000 other series of their group. 100 of 100 were dropped, and counted. After 30 such deletes, none was.

**Cause.** The record keeps 2 MiB of extents, and 128 KiB of those over an hour old. The oldest then merge into one that has all series.

**Fix.** [No post is dropped in doubt](../posts-in-doubt.md). No bounded memory can judge every post exactly, so one that only a forgotten delete names is stored.

**Tests.** `TestAFullRecordDropsOnlyThePostsThatItKnowsToBeNamed` and `TestTheRecordNamesAPostOnlyAsAPlainListOfDeletesDoes`.

**Cost.** Such a post undoes that delete.
