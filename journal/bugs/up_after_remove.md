# `up` could not reopen a cluster after `admin remove`

State: fixed
Covers: up_after_remove

**Found by** the model that tested the operator's tools in the third session.

**How it showed.** With either the old or the new number of nodes, `up` failed. No data was lost.

**Cause.** `up` took the exit of the removed node for a failed start.

**Fix.** It leaves such a node down, and asks the first node that is a member.

**Tests.** `TestUpReopensAClusterWithoutItsRemovedNode` failed without the fix.

**Cost.** None.
