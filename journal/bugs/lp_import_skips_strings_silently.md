# Import of line protocol dropped strings on nodes that skip them

State: fixed

**Found by** a model that tested import.

**How it showed.** With `--strings skip` on the nodes, a file lost all its strings, with exit 0.

**Cause.** Import left the choice to the node's default.

**Fix.** A request that may hold a string says `strings=store`, through `WriteOptions.StoreStrings`.

**Tests.** `TestStringsOfLineProtocolAreStoredByNodesThatSkipThem`, seen to fail.

**Cost.** A node of 0.5.0 refuses the whole of such a request, and not only its strings.
