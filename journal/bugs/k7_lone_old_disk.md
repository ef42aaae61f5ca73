# A lone node lost the end of its log unnoticed

State: assumption
Covers: lone_node_split_salt, K7 (the disk)

**Found by** a model that tested damage to the log, and for K7 by reading.

**How it showed.** A lone node took a zeroed sector for a torn write, and answered without an acknowledged write. So it did if its last segment was cut short or deleted.

**Cause.** The mark that says "synced" was sought in raw bytes, where a block's header may part it. And damage that takes the last mark leaves a segment that looks whole.

**Fix.** The search skips the headers. A log with a sole voter also notes, in `0-synced` beside `log/`, how far it has been synced. A start that finds less refuses, and names both files. Deleting `0-synced` accepts the loss.

**Tests.** `TestAMarkAcrossTwoBlocksIsFound`, `TestASoleVoterNoticesALostEnd`, `TestASoleVoterNoticesAnOlderCopyOfItsLog`, `TestASoleVoterStartsAfterATornWriteWhateverItsSyncMarkSays`.

**Cost.** One write of 24 bytes for each batch, with no sync, and only on a sole voter.

**What is assumed.** An older copy of the whole disk has the very bytes that the node would find had it been stopped when the copy was made. It must start in that case, and has no other input but a clock, which says only that it was away.
So no program can tell the two apart from that disk alone. A node is alone only if its `--seed` names no other, so that is the operator's choice. `TestALoneNodeGoesOnFromAnOldDisk` checks that it serves what the copy has, and takes the lost points again.

**What was tried.** An older copy of `log/` alone went unnoticed while `0-synced` was inside it, so the file moved up. That is as far as it can go in the one directory that the node is given.
Inode numbers and change times tell only that files were copied, as in every sound move to another disk, and a snapshot keeps them. Clients hold no state that a plain write sends back.

**Left to try.** A witness on another volume would notice an older copy of the data disk, though not a snapshot of the whole machine. It needs a new setting, so it is a feature, and was not built.

`0-synced` is itself not synced, which would double each write's wait. If the power fails and the log's very end is damaged too, the batches since the system last wrote that file back still look torn.
