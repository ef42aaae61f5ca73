# The history check missed a deadlock's stacks if only readers waited

State: fixed
Covers: new

**Found by** a full run of CI in the second session.

**How it showed.** `TestPromisesHoldUnderFaults` failed with "the node has logged no stack that waits for a lock".

**Cause.** The test was wrong. The node had logged eight such stacks, all in `RLock`, and the check looked for `Mutex).Lock`. Whether a writer also waits depends on where the jam catches the replica.

**Fix.** The check takes a wait to read or to write. It also asks that the lock is one of package `locks`, which are those that are jammed, where any mutex did before.

**Tests.** The failed run's log matches the new pattern, and not the old. A second reader, a model, found the old check wrong and the new one as strict.

**Cost.** None.
