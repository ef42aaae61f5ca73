# A delete that fails, or a refused replacement before version 6, drops a post

State: fixed

**Found by** the model that fixed [refused_replacement_drops_post](refused_replacement_drops_post.md).

**How it showed.** A post whose sender had left waited while a replacement was refused at cluster version 5. Another waited while a delete ran out of memory for tombstones, having erased nothing of its device. Both posts were kept out. Such drops are counted and logged.

**Cause.** A bar kept out the earlier posts of all that it named, whatever became of its erasure.

**Fix.** A bar states nothing. Each `Delete` or `Replace` that takes effect states its extent, and how far through the devices it has come. Between the bar and the end of the call, the leader turns away the earlier posts that the call names, and their gateways keep them.
So none is stored behind a delete's list of devices. That hold is in the leader's memory, so a call logs only in the term of its bar, and the hold lasts until an entry that timed out can no longer be applied.

Earlier releases skip the new fields, and the record is in no checkpoint before version 6, so the fix needs no version. A `Replace` is no longer a bar, and a delete no longer foresees its lack of memory.
Having each `Delete` act as a bar lost: all writes under way would be stale at each batch.

**Tests.** `TestADeleteThatFailsPartWayKeepsOutOnlyThePostsOfTheDevicesThatItErased`, `TestARefusedReplacementKeepsNoPostOutDuringAnUpgrade`, `TestAPostThatComesDuringADeleteDoesNotOutliveIt`, `TestAKeptWriteOutlastsADeleteThatFails` and `TestAnEntryOfAnEarlierTermIsNotProposed`, under the mutants `delete-reach`, `refused-replacement-bars` and `erasing-*`.

**Cost.** Each entry of a delete repeats its extent. Such a post waits in its gateway's memory while the erasure runs.

**What went wrong.** The refusal for now first ended in the same words as the one for good, so a gateway of release 0.6.0 dropped the post. It now ends otherwise, which `TestAPostThatComesDuringAReplacementDoesNotOutliveIt` checks.

**What was left.** An erasure that a leader of release 0.6.0 began drops such a post as it always did. While that node leads, its own code judges the post, which no fix can change.
A later leader of this release has a bar that states the whole extent, and no entry that says that the erasure failed. It cannot take silence for failure, since a call of 0.6.0 is tied to no term: if its node leads again, it goes on with the devices that it had listed, and succeeds.
A post of another device that was stored in between would outlive that delete. Having gateways keep all such posts until the upgrade is complete would be safe, but would fill their memory under a hold, and was not built.
[Upgrades now roll only from cluster version 6](../dropping-old-versions.md#raising-it-to-version-6), so no leader of 0.6.0 runs beside this release, and no post waits across the stop.
