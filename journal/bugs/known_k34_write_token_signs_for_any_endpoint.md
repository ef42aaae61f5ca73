# A request could send a node's S3 credentials anywhere

State: fixed
Covers: known_k34_write_token_signs_for_any_endpoint

**Found by** the project's records (K34).

**How it showed.** A backup request named another endpoint, which got calls signed with the node's key, and its session token.

**Cause.** The node filled its credentials in whoever had named the endpoint.

**Fix.** It fills them in only for the endpoint of its own environment, and otherwise refuses. We also read what a `file://` store allows: a request can make `backups/`, `data/`, `leases/`, `condemned/` and `incoming/` in any directory that the node may write, and a prune deletes only names of the forms that backups use. It cannot overwrite or delete a node's own files.

**Tests.** `TestANodesCredentialsGoOnlyToItsOwnEndpoint`, which fails under `own-endpoint`. The script passes.

**Cost.** A command that names an endpoint and has no credentials of its own needs that endpoint in the nodes' environment.
