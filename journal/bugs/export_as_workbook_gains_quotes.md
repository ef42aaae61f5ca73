# An export that was saved as a workbook gained quotes

State: fixed
Covers: export_as_workbook_gains_quotes

**Found by** a model that tested release 0.6.0.

**How it showed.** `2 - stopped` came back with quotes around it, with exit 0. Spaces and line breaks were changed too.

**Cause.** Quotes were taken off only in delimited text, and the readers trimmed every cell.

**Fix.** A column of selectors shows that a file was a CSV export, in any format. Its text is read untrimmed. Where quotes read both ways, import stops, and a mapping's `quotes` decides.

**Test.** `TestExportedTextComesBack`, `TestQuotesThatReadTwoWaysNeedAMapping`.

**Cost.** A plain table with quoted text needs a mapping once it is saved as Parquet or a workbook.
