# An export with its time first merged devices

State: fixed

**Found by** a model that tested the fix of [padding_becomes_part_of_labels](padding_becomes_part_of_labels.md).

**How it showed.** Saved with the time first, or with bars, the devices ` 7` and `7` became one series, with exit 0. 0.6.0 had this.

**Cause.** The reader kept leading spaces only under headings that matched a pattern, which knew fewer exports than the guesser.

**Fix.** The reader keeps them in every file, and the pattern is gone.

**Tests.** `TestAnExportKeepsItsBlanksInAnyOrderAndWithAnyDelimiter`, seen to fail.

**Cost.** Delimited text is copied once more in memory.
