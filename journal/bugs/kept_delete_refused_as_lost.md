# A finished delete's ID was refused as lost, though nothing was

State: fixed

**Found by** a model that ran the simulated fault tests on new seeds: 20002 of `TestChangesOfLabelThatAreCalledOffUnderFaults/deletes`, and with the same message 20010, 20011 and 20015 of the tests of transfers. No release had it.

**How it showed.** The repeat of a finished delete got 400, "an override has lost a part of its delete", in a cluster that had had no override. A client that followed the advice to use a new ID would have erased later points.

**Cause.** The check for [a lost delete](overridden_delete_passes_for_done.md) asked every group whose term had leapt, and a reign leaps as an override does. Where devices are placed by a label, a group is born with its parent's term, no devices and no record of any delete.

**Fix.** A group that is no device's home needs no record. The check also follows rounds of transfers, so that each group answers for the homes that it is judged by. The group that lacks the end need not be the restarted one, whose devices may have moved.

**Tests.** `TestADeleteThatNoGroupLostIsRepeatedWhileTheClusterGrows`, seen to fail, with the mutant `newborn-lost-delete`. The first seed is kept in `TestADeleteIsRepeatedAfterAReignAndASplit`, though other changes had already moved it off its case.

**Cost.** One or two more reads of the cut, for a repeat after a reign or an override.
