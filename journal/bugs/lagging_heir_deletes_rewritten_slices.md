# An heir that had been down lost old, sealed points

State: fixed
Covers: lagging_heir_deletes_rewritten_slices

**Found by** the model that tested the core in the third session, as a lead. The model that tested that session's fixes for lone nodes showed it.

**How it showed.** With `--dead-after 10m`, one replica was down for 80 s while slices were merged. The other two were then lost and overridden. Points that had been sealed while all ran were `unavailable` for good.

**Cause.** The heir's manifest named the replaced files, which their holders had deleted a minute after the merge. The new files were unknown to it, and were deleted as dead.

**Fix.** Holders keep a [copy of the group's state](../manifests.md), no file is deleted while the latest copy counts on it, and the heir goes on from that copy.
`TestAnHeirOnAnOldDiskFindsItsSlices` compares all points before and after, and `TestNoSliceGoesBeforeTheStateIsCopied` tests the rule. An override still loses what came after both the copy and the heir's log.
A disk that is short of space deletes without waiting for a copy.

**The first fix,** which now holds only until an upgrade is complete. A leader calls no file dead while a voter lacks the entries up to the group's floor. That ends when the voter counts as dead, which has it replaced, or when the holder's disk is short of room. A holder that is a voter and has those entries keeps nothing, as it would be the heir itself. The first version kept files there too, and broke two other tests.

**Tests.** `TestAnHeirThatWasAwayFindsItsSlices` failed without the fix.

**Cost.** Replaced and deleted slices stay on disk for up to `--dead-after` longer while a replica is down.

## What that left open

The heir may be further behind: on an old disk, or dead and not yet replaced, or away while disks were short of room. The nodes [become ready](lost_slice_holds_up_nodes.md) without such slices.

Keeping files cannot mend that, as a disk may be of any age. The entries that say which files replaced which, and what had been deleted from them, were only on the lost nodes.
A manifest that was guessed from the files on the survivors' disks could bring back deleted points, or take in the files of a job that failed, and answer with them. The error is the safer result.

**The rerun.** The tester's script waits for replaced files to vanish, and so now ends as not set up. With a plain wait in its place, 27 of 2,304 sampled points were lost, and all nodes were ready. Those 27 lay in one slice, of a group that
was not overridden, whose only copies were on the two lost nodes; we infer that it was rewritten while its third holder was down. The manual names that loss.
