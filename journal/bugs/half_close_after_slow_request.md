# A slow query was taken for withdrawn when its client half-closed

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** A query that took 0.4 s to arrive, and was half-closed at once, got a 400.

**Cause.** The 250 ms were counted from the request's first byte.

**Fix.** `socket.Silence` counts from the last, and includes any time for which those lay unread.

**Tests.** `TestTheTimeToHalfCloseCountsFromTheLastByte`, seen to fail.

**Cost.** None.
