# Nodes that keep restarting in turn stop writes

State: open

**Found by** the tester of [the fix for one such node](restarting_node_stops_all_writes.md).

**How it showed.** Three nodes crashed in turn, one every 20 s, and each was ready before the next went. After about 140 s the nodes that were up refused posts.

**Cause.** A replica counts the floor's wait in memory, and none stayed up for its 65 s.

**What is left to try.** Let a replica that starts ask its peers for their marks and leases, or store in the group's state how long each has waited.

A lease also ages while its group has no majority. So an idle SQL cursor ended with an explicit error after two of three nodes were paused for 75 s. Counting only the time in which a group works would mend both.

**Test.** `TestTheFloorRisesWhileNodesRestartInTurn`, which is expected to fail.
