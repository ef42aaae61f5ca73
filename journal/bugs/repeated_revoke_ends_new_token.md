# A revocation in a paused node ended a new token of the same name

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** `token revoke` went on through a second node, and a new token got the name. The first node woke, and revoked that too, in 3 of 9 runs.

**Cause.** A revocation named no version.

**Fix.** It removes only the version that it has read.

**Tests.** `TestALateRevocationSparesANewTokenOfItsName` failed without the fix.

**Cost.** None.
