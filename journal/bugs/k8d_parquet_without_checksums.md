# A changed value in a Parquet file without checksums goes unseen

State: open
Covers: K8d

**Found by** the project's own records.

**How it showed.** One flipped bit gives another value, and exit 0.

**Cause.** Checksums are optional in Parquet, and pyarrow writes none by default. The changed file is a sound file of other values.

**Fix.** None is possible short of refusing all such files. Our own exports have checksums.

**Test.** `TestDamageToParquetWithoutChecksums` shows it.

**Cost.** None.
