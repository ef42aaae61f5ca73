# A revoked token's open streams go on

State: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A bulk write that was open at the revocation stored a million points in the next 20 s, and got 204. An open export read on.

**Cause.** A token was checked when its request began, and these two requests have no limit of length.

**Fix.** Both check a named token again every 100 ms of work. Only a definite 401 ends them, so a node that is briefly cut off breaks no export. A token of single sign-on is not checked again, as a long export would outlast it.

**Test.** `TestARevokedTokensOpenStreamsEnd`.
