# Calling off a move to another store lost offloaded points

State: fixed

**Found by** a tester, a model.

**How it showed.** A move from store A to a slow store B was called off with `admin offload --to A --wait`. That exited 0 at once, and B was discarded. Charts then got 503, and the cluster deleted 16 of the 60 objects in A. No fault was needed.

**Cause.** The job that was still open logged its finished objects as lying in B. The progress counted files, and no jobs.

**Fix.** A job ends when its store is no longer wanted, and logs nothing. The progress counts an open job.

**Tests.** `TestAMoveThatIsCalledOffLeavesNothingInTheOtherStore` failed without the fix.

**Cost.** The uploads of that job are made again if the move is resumed.
