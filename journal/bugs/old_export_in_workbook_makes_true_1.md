# The string `true` came back from a workbook as `1`

State: fixed
Covers: old_export_in_workbook_makes_true_1

**Found by** a model that tested the fixes to import.

**How it showed.** LibreOffice saved a CSV export of 0.6.0 as a workbook. Import stored `1` and `0` for `true` and `false`, with exit 0.

**Cause.** A workbook spells booleans as numbers. Import spared whole numbers, which a plain table leaves without quotes, in every file without an export's marks.

**Fix.** A file with a column of selectors is no plain table, so they are refused there.

**Test.** `TestABooleanInAnExportsTextIsListed`.

**Cost.** None.
