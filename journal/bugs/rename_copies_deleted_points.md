# A running rename can copy points that were just deleted

State: open

**Found by** a tester, a model, by reading. A second one reproduced it. Release 0.5.0 has no rename.

**How it showed.** A delete that named both the old and the new series took all 40 points, after a step had taken its snapshot and before it had sent its copy. Both commands succeeded, and all 40 were back, under the new name.
A replacement at that moment leaves the old values under the new name. If it changed a value, the rename stops with a conflict, and the new values stay under the old name.

**Cause.** The copy is an ordinary write that arrives after the delete. The erasure that follows asks only whether the old series has gained points.

**Fix.** None yet. Delete before or after the rename, or repeat the delete under the new name, with a new ID.

- Reading the old series again, and erasing the copies of what it has lost, could lose data: a sender may have written the same point to the new name meanwhile, and nothing tells that from the copy. A command that is killed first would leave the copies, too.
- Reading it again before the copy only shortens the gap.
- The lead: have the new series' group refuse a copy if a delete there came after the step's snapshot, as it does a write whose sender has left. A bulk write cannot name a snapshot yet.

**Tests.** `TestARenameUndoesNoDelete` is expected to fail, and was seen to. `TestARenameKeepsWhatIsReplacedMeanwhile` shows that no correction is lost.
