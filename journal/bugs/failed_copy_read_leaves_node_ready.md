# Damage that a repair met was not reported

State: fixed
Covers: failed_copy_read_leaves_node_ready

Found by a tester of release 0.6.0, a model.

**How it showed.** A node sent its damaged slices to another that was restoring its own, and stayed ready until its next scrub.

**Cause.** `Store.serveChunk` only returned its read error, and `Store.pull` only went on to the next holder after a wrong checksum.

**Fix.** Both now have the source check its copy. So does an upload to the store of offloaded slices whose source cannot be read, which reported only a wrong checksum.

**Tests.** `TestAReadForACopyReportsDamage`.

**Cost.** None.
