# A Parquet export with U+FFFD in a label's name did not import

State: fixed

**Found by** a tester, a model.

**How it showed.** The import stored nothing, and asked for an encoding.

**Cause.** Headings were checked for signs of wrong decoding even where the rows name their series, whose labels are taken as they are.

**Fix.** Such headings need only be valid UTF-8, like those labels.

**Tests.** `TestEveryExportRestoresItsSeries` has such a label, and failed without the fix.

**Cost.** None.
