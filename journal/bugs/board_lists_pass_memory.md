# Lists of boards took a node past its memory

State: fixed

**Found by** a model that tested release 0.6.0.

**How it showed.** 300 slow readers of a list of 5 MiB took a node of 256 MiB to several times that.

**Cause.** Only bodies and queries were counted. Any other answer was encoded whole, and held until it was read.

**Fix.** `server.route` gives each request a meter, which is a lease of the limiter for bodies. Long URLs, boards, tokens and the audit trail draw on it. Their lists are encoded an item at a time, and wait in a file for a slow reader. The node peaks at 174 MiB, and at 183 with 3,000 readers.

**What lost.** One pool for all of a request. A flood of queries would then hold the memory of writes, so what a query reads stays with its permit.

**Tests.** `TestEveryRouteHasAMeter`, `TestEveryReadDrawsOnItsMeter` and `TestASlowReaderOfJSONHoldsNoMemory` fail under their mutants. `TestNoPathIsServedButByARoute` keeps handlers from going round.

**Cost.** Two small allocations for each request. Such answers of over 2 KiB come in chunks, without a `Content-Length`.
