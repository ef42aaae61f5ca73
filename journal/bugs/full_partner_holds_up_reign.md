# A reign waited for ever for a partner whose disk was full

State: fixed
Covers: full_partner_holds_up_reign

Found by a tester of release 0.6.0, a model.

**How it showed.** After a power cut, the disk of an heir's partner filled before it had stored the checkpoint. The group took no write, though two of its replicas were sound, and `status` blamed an override.

**Cause.** The heir had won its election, and a group with any leader counted as sound. But it could commit nothing, not even the return of the third replica.

**Fix.** An heir does not count as a leader until it has committed an entry, so it goes on calling the roll, and begins another reign with a replica that has space. A node that has just failed to store a checkpoint says that it has none, whatever its free space. `status` no longer blames an override alone.

**Tests.** `TestAReignGoesRoundAPartnerWhoseDiskHasFilled`.

**Cost.** None.
