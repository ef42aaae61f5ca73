# A stalled disk went unnoticed if its node's replicas were idle

State: fixed
Covers: stalled_disk_of_quiet_node_unnoticed

**Found by** the tester of the core, a model.

**How it showed.** 75 s after a holder's disk was frozen, the node was active and ready, `status` exited with 0, and 12 of 30 new slices had two copies. No point was lost.

**Cause.** The watchdog followed only the log's writer. And a job names three holders once two have the file, while the leader counted a copy as lacking only if its holder's audit said so. That audit waited for the disk.
A test of the fix found a third fault: when all disks stalled, the control leader's verdict waited in its log, and gave up nodes just as they worked again.

**Fix.** The watchdog follows the store's calls that change the disk (`holder/writes.go`). The node is stuck once neither a sync nor the oldest call has ended for 10 s, and its heartbeats say so as they do for the log.
For the status, a leader asks holders for the copies that they have not reported, and counts those that they do not confirm (`repair/unconfirmed.go`). A stuck disk counts towards `--dead-after` only while the control group commits.

**Test.** `TestAQuietNodeWhoseDiskStallsIsGivenUp`, `TestACopyThatItsHolderNeverConfirmedIsShort` and `TestAStallOfAllDisksGivesUpNobody` each fail without their part. `TestAQuietNodeWhoseDiskIsSlowIsNotStuck` guards the other side.

**Cost.** `status` may wait 1 s more for a holder that does not answer. The control group logs about two empty commands a second until a stuck disk's node is given up.
The gauge `shardline_files_short_of_copies` asks nobody, so it shows such files only once their holder has reported them or is dead.

**Wrong guesses.** The store's `stalled()` looked like the signal to use. It counts waits for a turn, and misses a file that cannot be created, which is where a frozen disk stops.

**Not changed.** A node that is stuck for another reason than its disk is not given up. It sheds its leads, `status` names it, and it exits if it is deadlocked. Overload can make a node stuck too, and moving its data then would add to that.
