# An export whose columns had been reordered lost its text, and gained a label

State: fixed

**How it showed.** pandas saved a Parquet export again with its columns sorted. Import exited with 0, gave each series the label `type="float"` or `type="integer"`, and stored no text.
An export with no `_measurement` went into one series called `value`, if it had types or pandas had made its time the index.

**Cause.** The columns `type` and `text`, and an export without `_measurement`, were known only by their places.

**Fix.** Such a file stops the import, with a message that names the column.

**Test.** `TestAnExportWithItsColumnsInAnotherOrderKeepsItsSeries`.
