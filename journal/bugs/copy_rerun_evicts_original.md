# A copy of a cluster that was started twice ended the original

State: fixed
Covers: copy_rerun_evicts_original

**Found by** the model that tested the operator's tools in the third session.

**How it showed.** `up` on a copy was interrupted. The original was started, and took more writes. A second `up` on the copy ended all the original's nodes, and answered without those writes.

**Cause.** A process asked where its member runs only if its own address had changed since its last run. The first start had saved the new address, while the topology still led to the original's nodes.

**Fix.** Every start asks the seeds and the control group's nodes, and calls each address that any of them knows the member at.

**Tests.** `TestACopyThatRanBeforeGivesWayToItsRunningOriginal` failed without the fix. `TestACopyThatHasWorkedGivesWayToAnOriginalAtWork` has a copy whose topology lists its own address.

**Cost.** A restart takes 2 s longer while a seed or a node of the control group is silent.

**What went wrong.** Asking only while the topology has another address for the node itself was not enough. It may have that one already, and still the original's for its peers.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
