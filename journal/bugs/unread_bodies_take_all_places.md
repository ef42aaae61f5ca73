# Stalled bodies that no handler read took all connections

State: fixed
Covers: unread_bodies_take_all_places, slow_first_tls_record

**Found by** a tester, a model, whose part was the fixes to connections. It saw the first once, and read the second in the code.

**How it showed.** With no token, 2,800 stalled bodies on `GET /health` took all of a node's connections. And on a full node, a TLS request was disconnected if its first record took over a second to come.

**Cause.** Before it answers on a connection that it means to keep, net/http reads what a handler has left of the body. The connection counted as at work meanwhile. That held for every route that answers without reading: the probes, the page, `/metrics`, look-ups and the router's redirects. And bytes counted as progress only once a header was whole.

**Fix.** On any route, an answer that begins before its request's body has ended closes the connection, so it is sent at once. The rest of the body is taken for 2 s, during which the connection counts as waiting. Before a request has begun, each 512 bytes count as progress.

**Tests.** `TestAStalledBodyThatNoHandlerReadsGivesWay` and `TestAFirstTLSRecordThatKeepsComingIsNoSilence` failed without the fix.

**Cost.** A client that sends a body to a route that takes none must connect again. A sender of 512 bytes a second can keep a place for the 10 s that a header may take.
