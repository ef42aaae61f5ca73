# An upload to S3 waited for the disk under a lock

State: fixed
Covers: new

**Found by** the history check, with `--offload` and the faults `place-by` and `backup`.

**How it showed.** A node that was built with the tag `checked` panicked. A plain build has no such check, and no harm to it is known.

**Cause.** A lock guarded each read of an upload's body, so that the body could be taken back. A slice's read may wait for its turn at the disk.

**Fix.** The reader takes the body out of a channel, and puts it back.

**Test.** `TestAPutHoldsNoLockWhileItsBodyWaits`, with that tag.
