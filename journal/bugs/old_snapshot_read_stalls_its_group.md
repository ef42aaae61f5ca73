# A read at an old snapshot can stall a group that has thousands of slices

State: fixed

**Found by** the [history check](../runs/history-check-0.7.0.md#restores-renames-and-the-release), in two runs.

**How it showed.** Devices of up to 60 fields had windows of 6 s, steady late points, and a seal every few seconds. Each node had about 15,000 slices, and nine nodes shared six cores.
One group then applied nothing for seconds, four times in four minutes. Its nodes gave up their leads as stuck, and two writes and two reads failed through sound nodes. No answer was wrong.

**Cause.** All four dumps of stacks had a reader in `reading.visible`, which holds the state's lock. To find the runs of a seal that came after the snapshot, it looked the series up in every slice of its device.
It did so for each series and each such seal, so the cost was the product of the three. The oldest snapshots of that load are those of slow exports.

**Fix.** A read sorts a device's slices by their seals once, and looks a series up only in those of the seal in question.

**Test.** `TestAReadFromBeforeASealLooksIntoNoSliceOutsideItsRange` shows the needless look-up, and not the stall.
It once sent its second write with the first one's ID, and would have failed with any fix.
