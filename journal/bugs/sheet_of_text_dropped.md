# Import passed over a sheet of text

State: fixed

**Found by** a model that tested import.

**How it showed.** An alarm log whose times were text was left out of a workbook, with exit 0 and no note.

**Cause.** A sheet counted only if it had a number.

**Fix.** It also counts if a row of several cells has four digits, as a time in any format does. The report names the sheets that are left out.

**Tests.** `TestASheetOfTextIsNotPassedOver`, seen to fail.

**Cost.** A workbook whose cover sheet has such a row needs `--sheet`.
