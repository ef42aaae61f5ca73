# A write that timed out can be stored after a later delete

State: partly fixed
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

## Still open

A sender may give up before the cluster does. Its write may wait in a proxy, or in the socket of a paused node. `TestAWriteThatAProxyHeldUndoesNoDelete` shows that.

No node can mend it for a proxy. That write has the same bytes, at the same moment, as a correction sent after the delete, which must be stored. Line protocol and remote write carry no ID or time of sending.

The other two cases are left to try. We first held them to be the same, and a second reader, a model, saw that they are not:

- A sender whose timeout is shorter than the node's 4 s gives up when the gateway already has its write. A closed connection is no reason to drop that, as devices send and close. But a delete could wait for the writes that the gateways hold when it begins.
- For a write in the socket of a paused node, the kernel has the time of arrival. The node could use that to tell that the write came before the delete.
