# A delete that fails, or a refused replacement before version 6, drops a post

State: partly fixed

**Found by** the model that fixed [refused_replacement_drops_post](refused_replacement_drops_post.md).

**How it showed.** A post whose sender had left waited while a replacement was refused at cluster version 5. Another waited while a delete ran out of memory for tombstones, having erased nothing of its device. Both posts were kept out. Such drops are counted and logged.

**Cause.** A bar kept out the earlier posts of all that it named, whatever became of its erasure.

**Fix.** A bar states nothing. Each `Delete` or `Replace` that takes effect states its extent, and how far through the devices it has come. Between the bar and the end of the call, the leader turns away the earlier posts that the call names, and their gateways keep them.
So none is stored behind a delete's list of devices. That hold is in the leader's memory, so a call logs only in the term of its bar, and the hold lasts until an entry that timed out can no longer be applied.

Earlier releases skip the new fields, and the record is in no checkpoint before version 6, so the fix needs no version. A `Replace` is no longer a bar, and a delete no longer foresees its lack of memory.
Having each `Delete` act as a bar lost: all writes under way would be stale at each batch.

**Tests.** `TestADeleteThatFailsPartWayKeepsOutOnlyThePostsOfTheDevicesThatItErased`, `TestARefusedReplacementKeepsNoPostOutDuringAnUpgrade`, `TestAPostThatComesDuringADeleteDoesNotOutliveIt`, `TestAKeptWriteOutlastsADeleteThatFails` and `TestAnEntryOfAnEarlierTermIsNotProposed`, under the mutants `delete-reach`, `refused-replacement-bars` and `erasing-*`.

**Cost.** Each entry of a delete repeats its extent. Such a post waits in its gateway's memory while the erasure runs.

**What is left.** A leader or a gateway of release 0.6.0 drops such a post as it always did. Its bar states the whole extent, and no later entry says that the erasure failed. `TestAFailedDeleteOfAnOldLeaderKeepsNoPostOut` is expected to fail.
