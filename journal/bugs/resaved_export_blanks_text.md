# An export that pandas had saved again blanked its text

State: fixed
Covers: resaved_export_blanks_text

**Found by** a model that tested release 0.6.0.

**How it showed.** `None` came back as the empty string, and `true` as `True`, with exit 0.

**Cause.** An export's encoder lacked the guard that tables had, and import took an empty cell for the empty string.

**Fix.** Exports use the one encoder, which quotes such words. Import refuses a cell that is now empty, a number, a boolean or a date. Tried with pandas, polars, DuckDB and LibreOffice.

**Test.** `TestExportedTextComesBack`, `TestTextThatAProgramHasChangedIsListed`, and the mutants `import-changed-text` and `import-blanked-text`.

**Cost.** A Parquet export's empty string is refused once it is in a workbook or in pandas' CSV, where it looks like a lost one.
