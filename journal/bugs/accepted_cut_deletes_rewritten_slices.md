# Accepting the loss of a log's end also loses older, sealed points

State: open
Covers: accepted_cut_deletes_rewritten_slices

**Found by** the model that tested the fixes for a lone node's cut log.

**How it showed.** A lone node's log lost 90 s in which a delete had had files rewritten. The operator deleted `0-synced`. Six groups then named files that were gone, and within 25 s the node deleted the rewritten ones, which held the only copies of 39,900 older points.

**Cause.** A replaced file is deleted about a minute after its rewrite, when only the log records the new one. The audit then takes the new file for dead.

**Fix.** None was tried yet, as it was found in the session's last half hour. Left to try: a sole voter takes a checkpoint before it deletes replaced files, and deletes no unknown file while one of that group is missing.

**Tests.** `TestAcceptingALostLogEndDeletesNoOlderPoint` is expected to fail, and was seen to. It shows that the older points cannot be read. Only the tester's script shows the deletion of the new files.

**Cost.** None.
