# HTTP/2 tied requests to each other

State: fixed
Covers: h2_bulk_starves_connection, h2_export_cancels_itself, h2_client_keeps_dead_connections

**Found by** the model that tested clients and connectors, in this round.

**How it showed.** TLS turned HTTP/2 on. A bulk write that waited for memory held its connection's whole window, so other writes were refused as slow. A health check queued behind an export, which the client then gave up. After a firewall had forgotten the connection, every call went into it for minutes.

**Cause.** Both the node and the client assume a connection for each request. No manual promised HTTP/2, and the project's own runs had it off by accident.

**Fix.** Nodes and the Go client speak only HTTP/1. That also ends the write deadline that resets an idle stream, and headers that no count can see.

**Tests.** `TestAClientThatOffersHTTP2GetsHTTP1` and `TestTheClientDeclinesHTTP2`, which fail under their mutants.

**Cost.** A proxy that is set to speak only HTTP/2 to the nodes must speak HTTP/1.1.
