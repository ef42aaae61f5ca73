# A group with a very large state had no leader for a minute

State: partly fixed

**Found by** the large target, at `76c7f6a3`, once. 1,682 posts failed after 30 s of tries, and so did the charts that needed the group.

**How it showed.** The balancer was moving two million live series out of a cell, whose nodes had grown to 9 to 12 GB by the tombstones of those series' unsealed points. Then a zone was lost. The group's leader, one of its two living replicas, stopped answering pings for a moment.

| Seconds | From the logs |
|---|---|
| 0 | A fourth node is added as a learner, and the follower finds the leader silent |
| 20 | The follower has become an heir, with the empty learner as its partner |
| 21 | So has the former leader |
| 45 | Its partner has the checkpoint. Two seconds later each of the two misses pings in turn |
| 57, 69 | Two more reigns begin. Requests succeed again at about 75 |

**Cause,** by reading the code beside those logs. A member that misses a roll call of 500 ms is left out, which is meant to cost only a needless reign. But an heir writes and sends its whole state, and its peers wait a fixed 10 s for the first. Here each step took about 20 s, so the reigns overtook each other.
We did not find why the nodes missed their pings. Their memory is the likely reason.

**Done so far.** In the simulation, a group whose checkpoints took 20 s had no leader for as long as it ran, three minutes. An heir's time now doubles with each reign that gave no leader, and the third succeeds. Snapshots write a device's buried times once, which by count makes such a state a third as large.

**What would end it.** Peers wait for an heir for as long as its checkpoint grows. A reign with an empty partner waits longer for a silent member that has the data. And a state is encoded without holding its lock.

**Tests.** `TestAnHeirWithALargeStateIsNotDeposed` requires a leader in the end, which failed before, and still shows the reigns that overtake each other.
