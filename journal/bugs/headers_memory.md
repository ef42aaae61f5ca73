# Headers and connections were in no share of the memory

State: fixed
Covers: headers_memory, idle_connections

**Found by** the model that tested crashes and limits.

**How it showed.** With no token, 200 connections with 970 kB of header lines took a node of 256 MiB to 1.3 GB. 11,000 idle connections took it to 285 MiB. 1,100 silent connections to the nodes' port took its descriptors (the second trigger of `descriptors`).

**Cause.** Only descriptors bounded clients' connections, nothing bounded their headers together, and nothing bounded the nodes' port.

**Fix.** Connections get a quarter of the memory, and idle ones half of that. All headers together get a sixteenth, and past that the largest unfinished one is closed. When all places are taken, the connection that has been silent longest gives way, on both ports.

**Tests.** `TestAnUnfinishedHeaderGivesWayOnceAllAreTooLarge`, `TestSilentConnectionsGiveWayAndBusyOnesDoNot`, `TestSilentConnectionsToTheNodesPortAreBounded` and `TestConnectionsKeepWithinTheirShareOfMemory`. The first three fail under their mutants. The scripts peak at 184 and 96 MiB.

**Cost.** A node of 256 MiB keeps 1,365 idle connections, and further devices connect for each request. Each request takes a mutex twice.

**What went wrong.** A small `MaxHeaderBytes` would have refused look-ups, which carry up to 1 MiB in their URL.
