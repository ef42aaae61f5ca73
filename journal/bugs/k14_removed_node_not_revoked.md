# A removed or stolen node's secret cannot be revoked

State: fixed
Covers: K14

**Found by** the project's records (K14). It breaks no promise.

**How it showed.** A removed node's directory is kept out. But an empty node with its secret and another name joins, and is given data.

**Cause.** All nodes derive one key from `--secret`, which changed only with all of them stopped. Also, backups are not encrypted, and keep points that were deleted later.

**Fix.** A node follows the secrets of its token file. Two nodes use the newest that both have, so a change takes two copies of that file, where presenting one secret and accepting two would take three. Dropping a secret closes its connections.
Removal alone cannot do it, since a new machine of the operator's has only that same secret. Backups are still left to their store's encryption, as [backup.md](../../docs/reference/backup.md) says.

**Tests.** `TestARemovedNodesSecretIsRevoked`, which now changes the secret under load.
