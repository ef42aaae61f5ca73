# A stalled header got 400, and Prometheus dropped the batch

State: fixed
Covers: header_stall_gets_400

**Found by** the model that tested clients and connectors.

**How it showed.** A proxy stalled three requests for 12 s inside a header's line, and 806 samples never arrived.

**Cause.** When its timeout fires inside a line, net/http takes the part for a malformed header.

**Fix.** A connection whose read times out before a request's header is complete is closed at once.

**Tests.** `TestAHeaderThatStallsInsideALineGetsNo400`, with and without TLS, which fails under `header-stall`. The script passes.

**Cost.** None.
