# `--timezone` moved Parquet times that were in UTC already

State: fixed

**Found by** the tester of the clients, after release 0.7.0, as a lead.

**How it showed.** pyarrow wrote a column with a zone as INT96. With `--timezone Europe/Berlin` its points were stored an hour or two early.

**Cause.** INT96 names no zone, so import took it for a local clock. The writer had converted it to UTC, and said so only in its own metadata.

**Fix.** Such a column is in UTC if the Arrow schema or pandas' metadata gives it a zone.

**Tests.** `TestOldParquetTimesThatHadAZoneAreNotShiftedAgain`.

**Cost.** None. A file with neither kind of metadata is read as before.
