# An export that another program had saved again lost its names and labels

State: fixed
Covers: saved_export_loses_series

**Found by** a model that tried release 0.5.0 as a user.

**How it showed.** All points went to `value{_measurement="FILE"}`, with exit 0.

**Cause.** An export was known only by its metadata and its quotes, which other programs drop.

**Fix.** It is known by its columns, and read through a mapping like any table. One without selectors, `_measurement` or `_db` needs `--name-column`. 27 ways of saving it with pandas 3.0.6, polars 1.44.2, DuckDB 1.5.1 and pyarrow gave the original points.

**Test.** `TestAnExportThatWasSavedAgainKeepsItsSeries`.

**Cost.** An ordinary table headed `name,time,value` or `series,time,value` needs a flag.
