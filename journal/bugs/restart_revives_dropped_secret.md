# A node that restarted went back to a dropped secret

State: fixed
Covers: new

**Found by** the tester of reads, on three real nodes.

**How it showed.** After a change of the secret, a node was started again with its old `--secret`, as a shell that had read the file earlier would do. It silently used that one, and could not reach the others.
Had all nodes restarted so, a stolen secret would have worked again.

**Cause.** A node follows only a file that has had its own secret, since a cluster of 0.5.0 may run on another than its file's. That the file had had it was known only in memory.

**Fix.** `--drop-old-secrets` leaves a comment with a short hash of each, by which the node knows its file.

**Test.** The last node of `TestARemovedNodesSecretIsRevoked`.
