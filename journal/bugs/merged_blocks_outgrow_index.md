# Merges took the index to three times its limit, with fields in small blocks

State: fixed
Covers: merged_blocks_outgrow_index

**Found by** the model that tested the third session's nested tables.

**How it showed.** 1,600 devices had three blocks of 15 fields, each block with times of its own. Merges took the index of a 256 MiB node to three times its limit, and new series got 400. Release 0.4.0 did much the same.

**Cause.** [A nested table](merged_history_outgrows_index.md) gave equal runs a stretch of their own only from 16 series on. Smaller blocks shared a stretch, with 12 bytes for each series.

**Fix.** A table is also cut at blocks of three, and the smallest form is kept.

**Tests.** `TestBlocksOfFieldsTakeNoRows` failed without the fix, for blocks of 3 to 15. In the tester's script the index then reached its limit and no more, and the node 195 MiB.

**Cost.** One more pass over a file's runs, if they differ.
