# A steady upload in long chunks was refused as too slow

State: fixed
Covers: chunked_bulk_too_slow

**Found by** the model that tested clients and connectors in the second session.

**How it showed.** A chunked bulk write at 3 to 100 times the lowest rate got 503 after 30 s, and so did every resend.

**Cause.** `body.Read` credited bytes when a read returned. net/http's reader of chunks returns only once the buffer is full or the chunk ends, and a bulk write reads a whole batch at once.

**Fix.** A body of unknown length is read 16 KiB at a time. That mends the eviction of slow senders too, which uses the same count.

**Tests.** `TestALongChunkIsJudgedByItsRate` failed without the fix.

**Cost.** One read and two changes of the deadline for each 16 KiB of a chunked body.

**What went wrong.** steady_chunked_uploads_cut had the same cause one layer down, and its fix stopped there.
