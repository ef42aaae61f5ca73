# A revoked token reads on by a cursor

State: fixed

**Found by** a tester of release 0.7.0.

**How it showed.** From 12 s after its revocation, a token fetched two million rows.

**Cause.** A node checks a token when a request begins. A scan of one field is one export, and a sort holds all its rows, so a cursor may need no further request.

**Fix.** Before it gives out rows, the server has the cluster check the token, unless that was done since the client's last message and within a second. Heeding the 401 of a snapshot's renewal would have left ten seconds. The cost is one small request for each `FETCH`, and one a second while a statement sends rows. A cursor therefore needs a node even for rows that are already read.

**Test.** `TestARevokedTokenGetsNoFurtherRow`.
