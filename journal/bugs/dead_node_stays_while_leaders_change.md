# A dead node is never given up while a control voter keeps restarting

State: fixed

**Found by** reading every wait, after [the floor's](nodes_restarting_in_turn_stop_writes.md).

**How it showed.** In the simulation, a killed node stayed active while control voters restarted every 15 s, so its replicas were not rebuilt.

**Cause.** Each term of the control group counted `--dead-after` from its own beginning.

**Fix.** The leader logs the silence that it has counted, in sixteen steps, and the next goes on from there. It still waits for three heartbeats itself. No snapshot has the count, since a replica that lacks it only waits longer.

**Test.** `TestADeadNodeIsGivenUpWhileLeadersKeepChanging`.
