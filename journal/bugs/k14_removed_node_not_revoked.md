# A removed or stolen node's secret cannot be revoked

State: open
Covers: K14

**Found by** the project's records (K14). It breaks no promise.

**How it showed.** A removed node's directory is kept out. But an empty node with its secret and another name joins, and is given data.

**Cause.** All nodes derive one key from `--secret`, which changes only with all of them stopped. Also, backups are not encrypted, and keep points that were deleted later.

**Fix.** None was tried, as it is a feature. Accepting two secrets for a while would let a rolling restart change it.

**Tests.** `TestARemovedNodesSecretIsRevoked` is expected to fail, and was seen to.

**Cost.** None.
