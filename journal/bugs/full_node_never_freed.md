# Adding nodes never freed a full one

State: fixed
Covers: full_node_never_freed

**Found by** a model that tested recovery.

**How it showed.** After the cluster was doubled, a full node kept all its slices, and 33 files stayed short of copies.

**Cause.** An audit dropped no surplus after a failed fetch, and the fetch needed that room. A move also gave up a file at its first full holder.

**Fix.** Surplus is dropped whatever became of the fetches, as each drop has its own confirmation. A move copies to all the holders that have room. `remove` names a full disk that it may be waiting for.

**Tests.** `TestAFullNodeDropsItsSurplus`, `TestAFullNodeHoldsUpOnlyItsOwnCopies`.

**Cost.** None. Placement still knows nothing of a disk's size, so a node whose share exceeds its room stays full, and its moves unfinished, until more nodes are added.
