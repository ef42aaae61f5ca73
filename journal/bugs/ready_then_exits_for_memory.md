# A node said that it was ready, and then exited for lack of memory

State: fixed

**Found by** a tester, a model. No release had it.

**How it showed.** A node with 1.17 million series started with `--memory 256MiB`. At some starts `/ready` answered 200 before the node exited, so a rolling restart would have gone on to the next.

**Cause.** Whether a node fits is judged once it has caught up, which takes up to three full collections. `/ready` did not wait for that.

**Fix.** `/ready`, and the question whether a node has caught up, pass only after that verdict. They wait up to a second for it.

**Tests.** `TestANodeIsNotReadyUntilItIsKnownToFit`.

**Cost.** A node is ready a moment later.
