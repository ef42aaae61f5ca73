# A request that had long waited for a leader took 750 ms to find it

State: fixed

**Found by** a model that ran `TestServiceReturnsAfterARestartBesideADeadMachine` on new seeds: 30038 and 30200.

**How it showed.** A write got `unavailable` 550 and 370 ms after a reign had given its group a leader.

**Cause.** After its first round of the replicas, a call paused before each one, and after 2 s for 250 ms.

**Fix.** A call that has failed for a second goes round a home group's replicas between two pauses.

**Tests.** `TestACallThatHasLongWaitedFindsANewLeaderAfterOnePause` and those seeds, all seen to fail.

**Cost.** Up to three times the calls to a home group that has had no leader for a second.
