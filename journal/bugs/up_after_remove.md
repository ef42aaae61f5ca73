# `up` could not reopen a cluster after `admin remove`

State: fixed
Covers: up_after_remove

**Found by** the model that tested the operator's tools in the third session.

**How it showed.** With either the old or the new number of nodes, `up` failed. No data was lost.

**Cause.** `up` took the exit of the removed node for a failed start.

**Fix.** It leaves such a node down, and asks the first node that is a member.

**Tests.** `TestUpReopensAClusterWithoutItsRemovedNode` failed without the fix.

**Cost.** None.

**A later try.** The model that tested this fix deleted the removed node's directory, and `up --nodes 4` started a new fourth node (`up_revives_removed_node`). The manual's new sentence had left that case out, and now has it.
The program is unchanged: release 0.4.0 did the same, and it is the only way to get the fourth node back. So that script still exits 1.

**It came back once in CI.** `up` read the reason from the log's last line, and a goroutine had logged after the error. It now looks for the error itself (`TestTheReasonForAnEndIsFoundBehindLaterLines`).
