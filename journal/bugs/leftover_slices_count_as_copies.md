# A file of another cluster was confirmed in place of a new slice

State: fixed
Covers: leftover_slices_count_as_copies

**Found by** a model that tested operators' slips.

**How it showed.** A cluster was created in directories whose `slices/` had stayed. Writes and seals were acknowledged, and then half of the series could not be read, with `status` green.

**Cause.** A file's ID is its group and a log index, so IDs recur. Holders took any file with the ID for the one that they were asked to store, and the scrub compared it only with its own name.

**Fix.** A copy is a file with the manifest's ID, checksum and size, in every fetch, link and confirmation. Another file under that ID is replaced. Audits send the checksums, so a holder that missed the
seal finds out too, and is not ready until it has the right file. `create` refuses a directory with slices, since the new cluster would delete them.

**Tests.** `TestAFileWithTheSameIDIsNoCopy`, `TestAStrangersSliceIsReplaced`, `TestNoClusterIsCreatedOverOldSlices`. The script passed before `create` refused, so that refusal hides nothing.

**Cost.** Nine bytes for each file in an audit. A leader of an older release ignores them.
