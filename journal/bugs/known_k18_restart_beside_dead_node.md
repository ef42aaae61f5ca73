# With one node down, the restart of another stopped their groups

State: fixed
Covers: known_k18_restart_beside_dead_node, restart_beside_dead_node, majority_returns_after_power_cut

**Found by** argument and by the simulation when the restart rule was made. Testers, models, showed it on real processes.

**How it showed.** One node was down, and another restarted with a sound disk, or all did after a power cut. Their groups stopped until the first returned or was overridden, and with a control voter the whole cluster did. No answer was wrong.

**Cause.** The restarted node cannot tell that its disk is not an old copy. If it is, the node that is down may be the only one with an acknowledged write.

**Fix.** The control group has five voters, and its cut shows whether a survivor has all that was confirmed. Smaller clusters drop a dead voter, at a clean stop too. See [reigns](../reigns.md).

**Tests.** `TestServiceReturnsAfterAPowerCutWithoutOneMachine`, `TestServiceReturnsAfterARestartBesideADeadMachine`, `TestThreeNodesSurviveARestartOnceADeadVoterIsDropped`, `TestRecoveryUnderFaults`, and the history check's `power-cut`.

**Cost.** Each cover waits for three syncs of five, and not two of three. A replica that misses a reign, or is dropped, is rebuilt from a checkpoint. [Three voters](three_voters_power_cut.md) can still wait.
