# A node can pass `--memory`

State: open
Covers: K21

**Found by** earlier sessions' load tests: see [memory-limit.md](../memory-limit.md).

**How it shows.** A node that is restarted with a `--memory` that its index alone fills took 300 MiB of 256. In one soak a heap also grew from 51 to 86 MiB, of which there is no profile.

**Cause.** The index is all in memory, and a quarter of each share is granted however full the heap is. Steps that are under way go on allocating while the brake is on.

**Why it is open.** Without that quarter such a node refused large writes and charts for good, and it would still pass the limit with a larger index. Refusing to start would take a copy of the data out of service. A fix needs an index that can leave memory, which was not tried. The soak was not repeated.

Connections, headers and [slow readers](slow_readers_memory.md) are in shares, and so no part of this.

**Test.** `TestAFullHeapTakesNoMoreRequests` shows the grant at the limiter. It does not start a node.
