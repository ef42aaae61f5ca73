# Merges count text by its points, and not by its bytes

State: open

Covers: text_backfill_passes_memory, text_merge_never_ends

**Found by** a tester of 0.7.0, a model.

**How it shows.** Records of 1,000 bytes are loaded device by device. Soon after, a merge takes a node of 256 MiB to between 512 and 1,029.
And a window with more text than its disk writes in 30 s is merged again and again, so its deleted points are never purged.

**Cause.** The planner, `Writer.Copy` and a merge's time limit all go by points. So slices of long records pass for small, they are joined into one file that is built in memory, and the job gets too little time.
A window's purges wait for its merges.

**Fix.** None was tried. All three should weigh text by its bytes, as `AddText` does. The holders of a merge must build the same files, so a change to where files end has to wait for a cluster version.

**Tests.** `TestAMergeKeepsFilesOfTextToTheirSize` and `TestAMergeOfTextHasTimeForItsBytes` are expected to fail.
