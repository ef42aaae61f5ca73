# A drained node of 0.5.0 that was down stopped all backups

State: fixed

**Found by** a tester of the operator's tools. Release 0.6.0 does the same.

**How it showed.** Of four nodes of 0.5.0, one was down and drained, and the others were upgraded. `backup` failed, and said to ask the one that was down.

**Cause.** Backups are left to any older member that is not dead, and [a draining one never is](drained_down_node_blocks_offload.md).

**Fix.** `control.Client.LongDown` passes over a draining member that has been absent for `--dead-after` with no break. Mere absence would not do. That takes two seconds, and an older node that is cut off goes on pruning for longer.

**Tests.** `TestBackupsAreLeftToAnOlderDrainedNodeOnlyUntilItWouldBeDead`, seen to fail. The mutant `backup-beside-drained` removes the delay.

**Cost.** Each node counts that time anew when it starts, or loses the control leader. The command tries for a minute, which covers the default of 30 s.
