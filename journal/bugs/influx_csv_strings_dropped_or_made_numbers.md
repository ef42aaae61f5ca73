# InfluxDB's strings were dropped or made numbers

State: fixed
Covers: influx_csv_strings_dropped_or_made_numbers

**Found by** a model that tested release 0.6.0.

**How it showed.** A field of words was not stored, and `2.10` became 2.1, with exit 0. An answer that ended in an error table also gave exit 0.

**Cause.** `#datatype` was read only for integers, and an error table passed for a footer.

**Fix.** The reader gives each row its table's declarations, which outrank what a cell looks like. An error table stops the import.

**Test.** `TestDeclaredStringsStayStrings`, `TestAnAnswerThatEndsInAnErrorStoresNothing`, and the mutants `import-declared-strings` and `import-error-table`.

**Cost.** None.
