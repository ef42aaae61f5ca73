# Import made numbers of Parquet's strings 2.10 and 007

State: fixed

**Found by** a model that tested import, as a lead.

**How it showed.** They were stored as 2.1 and 7, with exit 0.

**Cause.** Strings were read as cells of CSV are.

**Fix.** A string whose number would be spelled otherwise stops the import, until a flag or a mapping says what the column is. Storing all strings as text lost, since programs that convert CSV often leave readings as strings.

**Tests.** `TestParquetStringsKeepTheirSpelling`, seen to fail.

**Cost.** Readings held as strings such as `12.50` need `--value-column` or `--decimal`.
