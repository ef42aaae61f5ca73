# Bulk writes were refused after they had begun

State: fixed
Covers: bulk_wait_each_other, begun_bulk_evicted, bulk_backfill_refused_midway

**Found by** the models that tested limits, and clients and connectors.

**How it showed.** Of four streams at once, half got 503 after 10 s on an idle cluster. One client's backfill got every upload on a slow link cut off, with half the memory free. A lone backfill of ten years got 503 at 87%.

**Causes.** Each stream kept its record batch while it queued for more memory. Any request that waited evicted all slow senders, whatever it waited for. A full head refused a stream's part after 3 s, a time that is meant for Telegraf.

**Fix.** One stream at a time may pass its share, if the heap has room, and the others wait for as long as any is at work. A waiter evicts only senders whose memory it could use, and who hold no less than its client's other requests. The gateway sends a part again while its group awaits a seal.

**Tests.** `TestBulkWritesDoNotWaitForEachOther`, `TestAClientThatWaitsAtItsOwnLimitCutsOffNobodyElse` and `TestOnlyABulkWriteWaitsForASeal`.

**Cost.** Bodies can pass their ceiling by what one stream needs. A stream still gets 503 if the heap has had no room for 10 s with no other stream at work, or if it is slow while all memory for bodies is short.

**What went wrong.** Letting a client's oldest stream pass its half would leave the same deadlock among many clients. Waiting in the limiter's queue would too, since a new stream at its head can wait for what those behind it hold.
