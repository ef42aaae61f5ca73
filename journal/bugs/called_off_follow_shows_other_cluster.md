# A standby finished a round towards a cluster that it no longer followed

State: fixed

**Found by** a tester, a model.

**How it showed.** An order to follow the wrong cluster was called off in mid-round. The standby then showed that cluster's backup, and `promote --now` kept it.

**Cause.** An unfinished round came first, whoever's backup it had. Nor did the round's last edit look at the source.

**Fix.** Both need the source to be the present one.

**Tests.** `TestARoundTowardsAnotherClusterCanBeCalledOff` failed without the fix.

**Cost.** None.
