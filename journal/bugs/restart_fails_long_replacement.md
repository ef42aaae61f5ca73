# Another node's restart failed a long replacement

State: fixed
Covers: restart_fails_long_replacement

Found by a tester of release 0.6.0, a model.

**How it showed.** A follower was restarted halfway through a replacement of a million points, which got 503.

**Cause.** Only the leader of one term knew the steps, and a new term closed their jobs. Every replica that starts raises the term.

**Fix.** A step's job now outlasts its term, by the field `Begin.Runner` that every release applies. The gateway keeps each step's list of files, and a leader that lacks steps asks it for them. A job that neither knows is closed after 15 s. Until then it holds up every removal, as nobody knows its holders.
This waits for cluster version 6, since an older leader would close such jobs. Logging each step's list would have put up to 16 MiB into the state and its checkpoints.

**Tests.** `TestALongReplacementOutlastsAnyOtherNode`, `TestStepsThatNoLeaderAndNoGatewayKnowsHoldUpNoStart` and `TestARemovalWaitsForAReplacementThatAnotherLeaderBegan`.

**Cost.** The gateway's memory for the lists. A restarted replica is not ready until the replacement has ended, like any other node, so a rolling restart waits for that. A split or a transfer still fails a long replacement.
