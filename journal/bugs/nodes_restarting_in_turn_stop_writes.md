# Nodes that keep restarting in turn stop writes

State: fixed

**Found by** the tester of [the fix for one such node](restarting_node_stops_all_writes.md).

**How it showed.** Three nodes crashed in turn, one every 20 s, and each was ready before the next went. After about 140 s the nodes that were up refused posts.

**Cause.** A replica counts the floor's wait in memory, and none stayed up for its 65 s.

A lease also aged while its group had no majority. So an idle SQL cursor ended with an explicit error after two of three nodes were paused for 75 s.

**Fix.** The marks and leases are in the group's state, and end by [a clock that its log carries](../group-clock.md). Below cluster version 8 each term still begins them anew.

**Tests.** `TestTheFloorRisesAndSparesRenewedSnapshotsWhileAllNodesKeepRestarting`, which takes the place of the one that was expected to fail, and `TestALeaseDoesNotAgeWhileItsGroupHasNoMajority`.
