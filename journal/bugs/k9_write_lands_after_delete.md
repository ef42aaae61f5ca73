# A write that timed out can be stored after a later delete

State: assumption
Covers: K9

**Found by** the history check, whose writer waits 15 s after a failure to avoid it.

**How it showed.** A write's only copy is held up between its gateway and the leader. The sender gets 503 and deletes those times, and the copy then arrives and is stored.

**Cause.** A write had no end that the leader knew of.

**Fix.** A delete first logs a `Bar` in each group, and only then looks for its series. A part that was sent before a bar is stale. The leader asks its gateway whether it still waits for that write, and logs the part only on a yes,
with the index from before the question. A gateway says no once it has answered, passed its deadline or restarted, or if the Go client has withdrawn the write. Later deletes wait up to 2 s for a part that has been overtaken, which could otherwise starve.
All this needs cluster version 4.

**Tests.** `TestAWriteThatTimedOutUndoesNoDelete` delivers the copy at 320 moments before, in and after the delete, through the log and straight into files. With it go `TestAWriteWithdrawnOnItsWayUndoesNoDelete` and `TestSteadyDeletesFailNoWrite`.
They fail under the mutants `bar-*`.

**Cost.** Each write is entered in a table at its gateway. A delete has one more log entry in each group, and a part that it overtakes one more round trip. That part gets 503 if its leader cannot reach its gateway, even through another replica.
On three real nodes that shared three cores, with six small writers and one large, in one run of 8 s each:

| Deletes of other series | Failed writes | Median small write, before and after | Median delete, before and after |
|---|---|---|---|
| One a second | 0 of 2,568 | 19 and 17 ms | 40 and 36 ms |
| One after another | 0 of 1,940 | 17 and 22 ms | 30 and 42 ms |

**What failed.** Refusing every part that was sent before the latest erasure failed 414 of 666 small writes, at one delete a second. A node's known index is up to a heartbeat old, so most of those were still awaited.

## A sender that gives up first

A sender may give up while its write waits at the gateway, or in the socket of a paused node. We first held these to be the same as a proxy, and a second reader, a model, saw that they are not.
On three real nodes, one of them paused, all 25,019 points in its sockets were stored after their delete. With the fix none is, while writes of other series and corrections in the same sockets are all stored.

**Fix.** A gateway takes a request's time of arrival from the kernel. If the sender has closed its connection, the parts count as sent at a cut from before that time, so any later bar makes the leader ask. The gateway then tells the request's age.
A leader remembers its recent deletes, and refuses the part with 503 only if one that began after the arrival names one of its points. Devices that send and close are otherwise stored as before.
A delete takes at least 30 ms, which is more than the error in that age, so a correction that follows its answer never seems to precede it.

We did not make deletes wait for gateways. A paused one cannot answer, so that would have needed all of this as well.

**Tests.** `TestAWriteWhoseSenderLeftUndoesNoDelete`, `TestAWriteWhoseSenderLeftUndoesNoDeleteOfAnEarlierLeader`, `TestAWriteWhoseSenderLeftOutlivesDeletesOfOtherPoints`, `TestACorrectionWhoseSenderLeftIsStored`,
and on real processes `TestAWriteInAPausedNodesSocketUndoesNoDelete`. The mutants are `left-*`.

**Cost.** Two system calls for each write, the 30 ms, and up to 128 KiB for each group that a node has led. A write whose sender has left is refused in doubt, even if it is a correction or of other series:
if the leader has changed or has forgotten a delete since about a second before it arrived, or if it arrived before its node had first heard a cut and the group has had a delete.
So is a correction that follows its delete within the time of a slow link between gateway and leader. A sender that waits for its answer is never refused for these reasons. Bars now [state their deletes](../outbox.md), which ends most of the doubt after a change of leader.

**What failed.** The first script and test sent a `Host` that nodes refuse. Nothing was stored, so they saw no fault. The script's writes of other series showed that.

## A close that the node does not see

A proxy may keep its own connection open when its client has given up. On three real nodes, 20 of 20 writes that lay for 5 s in a paused node's open sockets were stored after their delete.

**Fix.** A write is **overdue** once the machine has had it for longer than its answer may take: 4 s, and 1 s for each 50,000 points. That is the time for which it lay unread, or since its last byte came, so a slow upload is not overdue.
Its sender then counts as one that has left. None of the 20 is stored now, while other series and corrections in the same sockets all are.

**Tests.** `TestAnOverdueWriteUndoesNoDelete`, and on real processes `TestAnOverdueWriteInAPausedNodesSocketUndoesNoDelete`. The mutants are `left-overdue`, `left-slow-upload` and `left-unread`.

**Cost.** An overdue write gets 503 in the same cases of doubt as one whose sender has left.

**What else we tried.** Eight writers and one deleter used the same series through two nodes for 20 s, while the third was paused twice. Another run held 20 writes for only 1 s.

| Which writes a delete keeps out | Failed writes | Deletes done | Of the 20, stored after the delete |
|---|---|---|---|
| Overdue ones, which is the fix | 0 of 6,877 | 73 | 20 |
| All that had arrived before it | 293 of 6,812 | 72 | 0 |
| Overdue ones, and each delete first waits 4.2 s | 0 of 7,933 | 5 | 0 |

The second fails requests through sound nodes, which breaks a promise. The third is sound for writes of up to 10,000 points, but makes every delete a hundred times slower, and would have to wait for minutes to cover the largest.
Asking the gateways might shorten that while all answer, and was not built. We left the wait out: a sender cannot know that its write had reached a node, so it would be no safer than the first case below leaves it.

## What is assumed

A write may wait in a proxy, or in the network, as when a whole virtual machine is paused. It counts as sent when it reaches a node, which `TestAWriteThatAProxyHeldComesAfterADelete` checks.
No node can mend it. That write has the same bytes, at the same moment, as a correction sent after the delete, which must be stored. Line protocol and remote write carry no ID or time of sending.

A sender that gives up before its answer is due, and whose close does not reach the node, looks like one that still waits. Its write may come after the delete, if the node goes on with it before it is overdue.
`TestAWriteThatIsNotYetDueComesAfterADelete` checks that. No refusal can mend it, as the same write with a sender that waits must succeed. Only a delete that waits can, at the price above. A bulk write has no time limit, and so is never overdue.

Only on Linux does the node ask the kernel. Elsewhere a request arrives when the node begins to read it.
