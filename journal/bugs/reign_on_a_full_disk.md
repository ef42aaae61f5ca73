# A reign that counted on a full disk stopped its group for good

State: fixed

**Found by** a model that read the code of reigns as a sceptic, before their release.

**How it showed.** Another program had left one replica room for its log only. After a restart beside a dead node, the group stayed without a leader even when that node was back.

**Cause.** The reign ended the old membership, and its heir or partner could not store the checkpoint of the new one.

**Fix.** A replica without room for a checkpoint takes no part in a reign. A disk that fills in the middle of one still holds it up.

**Test.** `TestNoReignCountsOnADiskWithoutSpaceForIt`.
