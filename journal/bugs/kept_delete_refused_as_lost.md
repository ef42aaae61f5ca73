# A finished delete's ID was refused as lost, though nothing was

State: fixed

**Found by** a model that ran the simulated fault tests on new seeds: 20002 of `TestChangesOfLabelThatAreCalledOffUnderFaults/deletes`, and with the same message eight more of the tests of transfers. No release had it.

**How it showed.** The repeat of a finished delete got 400, "an override has lost a part of its delete", in a cluster that had had no override. A client that followed the advice to use a new ID would have erased later points.

**Cause.** The check for [a lost delete](overridden_delete_passes_for_done.md) asked every group whose term had leapt, and a reign leaps as an override does. Where devices are placed by a label, a group is born with its parent's term, no devices and no record of any delete. Once such a group gives keys away, the transfer rewinds the finished delete in its takers too.

**Fix.** A group that is no device's home needs no record. The check also follows rounds of transfers, so that each group answers for the homes that it is judged by. The group that lacks the end need not be the restarted one, whose devices may have moved.
That first fix passed only two of six seeds, as it overlooked the rewinding. So an override now leaves `Topology.OverrideClock`, and a placed cluster with reigns checks only deletes from before that.

**Tests.** `TestADeleteThatNoGroupLostIsRepeatedWhileTheClusterGrows`, seen to fail, and `TestADeleteIsRepeatedAfterAReignWhileDevicesMove`, with the mutants `newborn-lost-delete` and `reign-lost-delete`. The seeds are kept in `TestADeleteIsRepeatedAfterAReignAndASplit`, though other changes had already moved them off their cases.

**Cost.** One or two more reads of the cut, for a repeat after a reign or an override. A placed cluster with reigns notices a lost delete only if the override came at cluster version 6. After a real override, it may still refuse an ID whose delete was rewound and not lost.
