# A revoked token worked for a moment on a standby that had settled

State: fixed
Covers: new

**Found by** `TestASecondSiteTakesOverAndGivesBack`, which failed now and then.

**How it showed.** `standby follow --tokens --wait` returned, and a token that the backup had revoked still got 200, for up to two seconds. No release had a standby.

**Cause.** The standby announced the revocation, but did not wait for the nodes' leases to end, as `token revoke` does.

**Fix.** It waits that long before it counts as settled.

**Test.** `TestAStandbySettlesOnlyOnceRevokedTokensWorkNowhere`.
