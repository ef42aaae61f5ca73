# A given-up write undid an erasure once its device had moved

State: fixed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** 24 turbines posted a wrong reading to a paused node, and closed. The readings were replaced or deleted, and the devices were placed by a label. When the node woke, 21 turbines had them back.

**Cause.** Only a bar keeps such a write out, and a transfer handed over none. What a bar had named was in two memories, one of the leader and one of each replica, and in no checkpoint.

**Fix.** Both memories are gone. A group has one [record of bars](../../docs/internals/erasing.md#the-record-of-bars), with the exact points and the least age of each erasure. Each pass of a transfer brings the giver's record, and the taker logs what it lacks as a bar.
Older replicas ignore the end of a bar's entry, so that works as soon as both leaders are upgraded. The record enters checkpoints at cluster version 6.
It is a group's record and not a device's, since a selector also names devices that do not exist yet.

**Tests.** `TestAnErasureKeepsOutJustTheEarlierPostsThatItNames` has moves, splits and restarts, and fails under the mutants `bars-inherited` and `bars-shared`. `TestAFullRecordForgetsNoErasure` checks the bound.

**Cost.** Up to 2 MiB of memory and checkpoint for each group, and 128 KiB an hour after its last erasure. A pass logs one more entry for each giver that has new erasures. A write that no bar overtakes does no more than before.
