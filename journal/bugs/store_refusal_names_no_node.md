# A backup did not say which node the store had refused

State: fixed

**Found by** a model that read release 0.6.0. Another showed it on three real nodes.

**How it showed.** A proxy before MinIO gave one node S3's 403 for a clock that is 15 minutes off. The backup exited 1 in 3 s with that message, and no node's name.

**Cause.** The name was only wrapped around the error, and a reply carries just the innermost one that has a code.

**Fix.** The name is part of the message. The backup still fails, as any node may come to lead a group, and must then store its image.

**Tests.** `TestAnErrorNamesTheOneNodeThatTheStoreRefuses`, seen to fail.

**Cost.** None.
