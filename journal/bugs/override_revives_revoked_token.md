# An override brings a revoked token back

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A token was revoked while one node of three was down. The other two were then lost, and the third overrode them. The token worked again, and the command's output did not mention tokens.

**Cause.** The heir lacked the revocation. An override suspended retention for that reason, but not named tokens.

**Fix.** An heir cannot tell an idle majority from one that went on without it, so only the operator knows. From cluster version 8, an override that restarts the control group or the registry's
suspends the grants that it finds, until `token resume`. They get 503, so senders keep their points. Grants that are made later work at once, and a cluster without any notices nothing.

**Cost.** After such an override, clients with named tokens wait for the operator, who needs a node's own admin token. An override of the registry's group alone takes 2.2 s longer, for the leases to end.

**Not chosen.** A revocation that waits for every replica would fail whenever one is down, as a stolen one is. Dropping all tokens would make every sender need a new one.

**What it does not guard.** If the command is cut short between the restarts of those two groups, and the lost nodes then come back, the control group goes on as it was and suspends nothing.

**Tests.** `TestARevokedTokenStaysRevokedAfterAnOverride`, `TestASuspendedTokenAndItsTicketAllowNothingUntilTheyAreResumed` and `TestASuspendedGroupGivesNoScope`.
