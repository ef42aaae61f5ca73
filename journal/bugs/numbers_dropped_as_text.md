# Import left out cells with digits, and exited with 0

State: fixed
Covers: numbers_dropped_as_text, unsplit_rows_dropped, open_quote_hides_rows, quoted_word_swallows_cells

**Found by** the tester of import and export, a model.

**How it showed.** Thousands in Windows-1252, rows with another delimiter, and whatever followed a stray quote were missing after an import that succeeded. A day's total with only a date was stored at midnight.

**Cause.** Text with digits was refused only while numbers outnumbered it. A row without a time counted as data only if it began with a digit. The search for swallowed rows knew neither `--time-format` nor a quote that closes later in its own row.

**Fix.** Every cell with a digit in a column of numbers is stored or listed. A column whose cells mostly start as numbers stops the import (`column.go`). A row without a time is split by every delimiter to see whether it is data (`breaks.go`). Quotes are checked in every row, titles too, by the file's own layout of time (`shape.go`). A date alone that closes its day's rows is listed.

**Test.** `TestEveryCellWithADigitIsAccountedFor`, and the property test `TestAFileGivesItsOwnPointsOrNone`.

**Cost.** A column of remarks that holds one plain number and other text with digits needs `--skip-column`.

**What failed.** The first rules refused the footer `Page 1 of 1` and a status like `0 - OK`, and listed every date without a time once any row said `00:00`. Spreadsheets write midnight as a date alone, so the row's place decides.
