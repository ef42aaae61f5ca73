# A node with a stalled disk grew without bound

State: fixed
Covers: stalled_disk_fills_memory

**Found by** a model that checked clients' histories.

**How it showed.** With 256 MiB allowed, the node passed 640 MiB and 380 threads in 40 s of a backfill.

**Cause.** It took in every new slice, and every checkpoint that a leader sent again, and each then waited for the disk with its bytes.

**Fix.** At most 24 new slices are taken in at once, and the other calls leave with their callers. A replica refuses a checkpoint while it stores one. The same load then took 64 MiB and 17 threads.

**Tests.** `TestFewPullsWaitForAStalledDisk`, `TestOneCheckpointWaitsForAStalledDisk`.

**Cost.** A burst of seals may queue at a holder. That was not measured.
