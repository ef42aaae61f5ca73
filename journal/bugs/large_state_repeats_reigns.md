# A group with a very large state had no leader for a minute

State: fixed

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

**First fix.** An heir's time doubled with each reign that gave no leader, so the third succeeded. Snapshots write a device's buried times once, which by count makes such a state a third as large.

**Fix.**

- Peers wait for an heir for as long as it encodes, stores or loads its state. The limit is now on standing still, and is at least twice what that node took for a reign that was overtaken.
- No reign begins without a silent member until that has been silent for as long as the reign would take: a second for each 32 MiB of state, or until it is given up as dead. If it is gone for good, the outage at most doubles. Below 8 MiB nothing changes.
- An heir waits for those of its node's other groups. It used to give up after 10 s, and claim again.

**Tests.** `TestAnHeirWithALargeStateIsNotDeposed` and `TestAGroupWithALargeStateWaitsForAMemberRatherThanBeginAReign`.
The first used to stall each disk for 40 s before its checkpoint's first byte, which no peer can tell from a disk that hangs. It now writes slowly. `TestSomeHeirOutlastsDisksThatAlwaysStall` keeps the stalls, and requires a leader as before.
