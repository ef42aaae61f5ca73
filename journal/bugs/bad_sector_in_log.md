# A bad sector in the log kept a node down

State: fixed
Covers: bad_sector_in_log

**Found by** a model that tested recovery.

**How it showed.** A segment or checkpoint whose read gave `EIO` stopped every start, though wrong bytes in the same file were mended in a second.

**Cause.** Only wrong bytes counted as damage.

**Fix.** `EIO`, `EBADMSG` and `EUCLEAN` are damage to the log. If no checkpoint can be read either, the disk is failing as a whole, and nothing is set aside: a lone node could not tell that it is alone, and nodes that share a disk would all give up their logs.
For a slice, where a mark destroys nothing, every error is damage but a lack of descriptors, memory or room. A slice that cannot be looked at, or a leftover that cannot be removed, stops no start.
A shortage while a checkpoint is written, sent or received is tried again. One while a segment is begun or read still closes the node, which opens again by itself.

**Tests.** `TestABadSectorIsDamageAndAShortageIsNot`, `TestOnlyAShortageLeavesAnUnreadableCopySound`, `TestAShortageInATransferStopsNoNode`.

**What failed.** The script's form for checkpoints mounts the bad file in place, so the kernel refuses to rename or replace it, and the node stays down. A bad sector does no such thing. With the same mount behind a link, the node is ready in a second.
