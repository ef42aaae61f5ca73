# Rows of text with an unreadable time vanished

State: fixed
Covers: text_rows_with_bad_time_vanish

**Found by** a model that tested release 0.6.0.

**How it showed.** An alarm log lost its rows of `Mrz`, with exit 0.

**Cause.** A row without a time counted as data only if it had numbers.

**Fix.** Text counts too, also in the first rows and above a mapping's `data_line`. A first try had its own test for an empty cell, and the property test showed that it missed `None`. It now asks the code that stores cells.

**Test.** `TestRowsOfTextWithoutATimeAreListed`, and the mutant `import-stray-text`.

**Cost.** A footer with a cell under a column of text is listed, unless it starts with `#`.
