# A steady reader at 10 kB/s was cut off

State: fixed
Covers: steady_reader_cut_off

**Found by** the model that tested clients and connectors.

**How it showed.** A chart or an export that was read without a pause broke off after 3.9 MB.

**Cause.** Each write had one deadline of 60 s, and Linux wakes a writer only when a third of its buffer, over a megabyte, is free.

**Fix.** A blocked write tries again every second, below TLS, and fails only after 60 s in which the kernel took nothing. An answer with no body has that limit too.

**Test.** `TestAReaderIsCutOffOnlyOnceItStops`, with and without TLS.

**Cost.** A wake-up a second for each blocked reader. A write that does not block sets no deadline at all.

**What went wrong.** Renewing the deadline above TLS cannot work, since a write that has timed out spoils the session.
