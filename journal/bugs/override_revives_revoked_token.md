# An override brings a revoked token back

State: open

**Found by** a tester of the operator's tools, a model.

**How it shows.** A token is revoked while one node of three is down. The other two are then lost, and the third overrides them. The token works again, and the command's output does not mention tokens.

**Cause.** The heir lacks the revocation. An override suspends retention for that reason, but not named tokens.

**Why it is open.** No fix has been tried yet.

**Tests.** `TestARevokedTokenStaysRevokedAfterAnOverride` is expected to fail.
