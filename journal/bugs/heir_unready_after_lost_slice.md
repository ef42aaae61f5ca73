# An heir was never ready after an override that lost a slice

State: fixed
Covers: heir_unready_after_lost_slice

**Found by** a model that tested overrides, once, and repeated by the model that fixed it.

**How it showed.** Three of four nodes were overridden. The last was a holder of one slice, but lacked its copy. After a restart its `/ready` still said "the slices are being restored" when we stopped it at 100 s. Slices that only the lost nodes were to hold did not have that effect.

**Cause.** A node is ready once it has fetched each slice that it should hold, and no node had this one.

**Fix.** A slice whose other holders have all been removed, and which no other node reports, does not hold up `/ready`. The node goes on trying, `status` shows the slice, and charts over it stay `unavailable`. A damaged copy still fails `/ready`.

**Test.** `TestAnHeirIsReadyWithoutASliceThatTheOverrideLost`, which fails under the mutant `heir-awaits-lost-slice`.

**Cost.** None.

**Limits.** Two remaining holders that both lacked the slice still waited for each other. [lost_slice_holds_up_nodes](lost_slice_holds_up_nodes.md) has the present rule.

**A lead that did not hold.** `/ready` was also seen at 503 after the removal of merged slices was lost. If the files come back, the node is ready in 3 s. If the log lost the entry and the files are gone, it is ready in 69 s, once no snapshot can need them.
