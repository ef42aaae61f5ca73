# A workbook's tags went to other series

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** A tag with a non-breaking space, a line break or a run of spaces named another series than in 0.6.0. With `--name-column`, names that look alike were split. Exit 0.

**Cause.** The fix for the white space in text also kept that in names and tags.

**Fix.** They are folded again, unless they are those of an export or `verbatim`. Two that only folding makes equal stop the import.

**Tests.** `TestASheetsTagsAndNamesAreFoldedButNotMerged`, seen to fail.

**Cost.** A sheet that spells one device in two such ways must be corrected.
