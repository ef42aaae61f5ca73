# A stopping node dropped writes that it had not read

State: fixed

Found before any release by a tester, a model.

**How it showed.** Meters posted and closed while the node got SIGTERM. In two runs, 246 of 15,996 writes and 11 of 14,927 were not stored, with no count and no line in the log.

**Cause.** Closing a port resets the connections that wait to be accepted, and `net/http` drops a request that it reads after its shutdown has begun. The outbox also had only what was left of the requests' 3 s.

**Fix.** The node accepts what waits, closes the port, and reads each connection's first request before it shuts the server down. The outbox then has 3 s of its own.
That alone lost 3,359 writes in one run of five, as the flood never let the queue empty. So on Linux a filter keeps new connections out meanwhile. After 2 s the node gives up, with a warning. No server can save a connection that arrives as its port closes.

**Test.** `TestAStoppingServerReadsTheRequestsThatWereSent`, and the mutant `stop-unread`.
