# A restored rule outlived the revocation of its owner

State: fixed

**Found by** a tester of the operator's tools, a model, on release 0.7.0.

**How it showed.** A restore left the tokens out. The operator created one again, and later revoked it. Its rule went on reading and writing.

**Cause.** A rule stopped only with the very token that had applied it, which the new cluster never had.

**Fix.** Before a token is revoked, the running rules of its name are tied to it. Stopping every rule whose token is absent would have ended a promoted standby's alerts just when they are needed.

**Tests.** `TestARestoredRuleStopsWithTheTokenOfItsOwnersName`.
