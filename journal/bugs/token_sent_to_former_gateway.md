# The Go client gave its token to an address's new owner

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** Found gateways ended, another program took their addresses, and an export's next renewal sent it the token.

**Cause.** One health check cleared an address for good. Looking for the same elsewhere showed that the operator's commands followed redirects, by which Go passes the token to any port of the same host and turns a POST into a GET. The Python examples passed it to any host.

**Fix.** A found gateway has a transport of its own, whose dialer makes the health check on each new connection before the pool gets it. The operator's commands follow no redirect, and the examples send no token after one.

Marking the connections that a probe had used, and closing all others, was the first idea. A second request at the same time would then never get a connection.

**Tests.** `TestTheNewOwnerOfAListedAddressGetsNoTokenAndNoRead`, with and without TLS, and `TestARedirectTakesNoTokenElsewhere`, both seen to fail.

**Cost.** One round trip for each new connection to a found gateway. A client with a proxy, or with a transport that is not an `*http.Transport`, keeps to its URLs.
