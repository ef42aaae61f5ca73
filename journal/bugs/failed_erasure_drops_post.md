# A delete that fails, or a refused replacement before version 6, drops a post

State: open

**Found by** the model that fixed [refused_replacement_drops_post](refused_replacement_drops_post.md).

**How it showed.** A post whose sender had left waited while a replacement was refused at cluster version 5. Another waited while a delete ran out of memory for tombstones, having erased nothing of its device. Both posts were kept out. Such drops are counted and logged.

**Cause.** A bar keeps out the earlier posts of all that it names, whatever becomes of its erasure. A delete must state its extent before it lists its devices. Below version 6, a `Replace` entry cannot act as a bar, so a replacement's comes first too.

**Fix.** None yet for deletes. Taking a bar back would not do, as a post may be dropped before that, and the leader may fail in between. For replacements the bug ends with the upgrade.

**Tests.** `TestADeleteThatFailsPartWayKeepsOutNoPostOfAnotherDevice` and `TestARefusedReplacementKeepsNoPostOutDuringAnUpgrade` are expected to fail.

**Cost.** None.
