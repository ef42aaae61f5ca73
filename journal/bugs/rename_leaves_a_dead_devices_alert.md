# A rename left alerts, and ends of episodes, under the old name

State: fixed

**Found by** a tester of rules as a lead, and shown on real nodes by a tester of the operator's tools. Both are models. No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| A device whose points had all expired kept its alert under the old name, for good. Its episode moved, and never ended | The rename copied the record of lost spans, but cleared the old one only where a value was spared | Its last step takes the undeleted spans from the old names too. The entry that brings them marks the new device, whose alerts are then recalled |
| A delete by labels left a lone 0 in the episodes | The round that closed the alert stored an end, though the start had been deleted | Such an end is stored only after a start, which may have expired |
| A rename left such a 0 too, and so failed with "the old names still have 1 point" | The points went first, and the alert closed before its episode had moved | An alert that has no points left does not close while a rename takes steps |
| The alert under the new name began at the spared value, and not where its episode did | It opened before the episode had come | It looks for its start again after the rename |
| After a change of leader it kept that later start, and a silence with no points did not open | Only the leader's memory had the devices to look at | The first instant of such a device's mark stays in the log until then. That stores nothing new, and has a round look at the device each time |

A mark within the live span does not stay, which leaves [a case open](election_in_rename_moves_alerts_start.md).

**Test.** `TestAlertsWhosePointsHaveExpiredFollowARenameAndADelete` runs the commands. `TestARenameLeavesNoEndOfAnEpisodeUnderTheOldName` holds a rename between its steps. `TestAlertsFollowARenameAcrossAChangeOfLeader` kills the leader there.
