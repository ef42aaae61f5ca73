# A damaged Parquet file could exhaust import's memory

State: fixed
Covers: K22

**Found by** the project's own records. No failing file was known.

**How it showed.** With its checksums zeroed and a huge number written at each byte in turn, a file of 1,084 bytes took 4 GiB.

**Cause.** Only footers and page headers were checked. The library also believes the counts and lengths inside a page, and doubles its buffer for ever on LZ4 that it cannot read.

**Fix.** Each page is unpacked within its stated size, and its runs, counts and lengths are held against its header (`parquetpages.go`).

**Test.** `TestDamagedEncodingsTakeLittleMemory`.

**Cost.** Each page is unpacked once more. Brotli pages are unpacked by the library, without a bound of ours.

**What failed.** Checking the counts left a case of 554 MiB, from the sum of the strings' lengths.
