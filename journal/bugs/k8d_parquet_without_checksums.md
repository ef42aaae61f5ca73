# A changed value in a Parquet file without checksums goes unseen

State: assumption
Covers: K8d

**Found by** the project's own records.

**How it showed.** One flipped bit gives another value, and exit 0.

**Cause.** Checksums are optional in Parquet, and pyarrow writes none by default. The changed file is a sound file of other values.

**Fix.** A float or a 64-bit integer outside the range that the file states for its chunk stops the import. Our own exports have checksums.

**Assumption.** Any other change leaves a sound file, which import believes.

**Test.** `TestDamageToParquetWithoutChecksums` checks both parts.

**Cost.** None.
