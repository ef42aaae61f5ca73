# A slow query was taken for withdrawn when its client half-closed

State: fixed
Covers: tls_close_withdraws_no_query

**Found by** a tester of release 0.6.0.

**How it showed.** A query that took 0.4 s to arrive, and was half-closed at once, got a 400.

**Cause.** The 250 ms were counted from the request's first byte.

**Fix.** `socket.Silence` counts from the last, and includes any time for which those lay unread.

**Tests.** `TestTheTimeToHalfCloseCountsFromTheLastByte`, seen to fail.

**Cost.** None.

**The first fix broke HTTPS** (`tls_close_withdraws_no_query`, found by its tester). It counted bytes of the socket, and a TLS client sends an alert just before it closes, so no orderly close withdrew a query. The node now counts the bytes of the request. `TestTheAlertThatClosesTLSEndsNoSilence` was seen to fail.
