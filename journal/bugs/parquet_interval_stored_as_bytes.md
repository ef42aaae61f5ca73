# Parquet's intervals are stored as text

State: fixed

**Found by** a model, in release 0.6.1.

**How it showed.** DuckDB's interval of 30 s became a string of twelve bytes, with exit 0.

**Cause.** Every type that import did not list as unreadable was spelled as a string.

**Fix.** Import lists the types that it reads, and refuses any other column by name.

**Tests.** `TestParquetTypesWithoutAMeaningAreRefusedByName`.
