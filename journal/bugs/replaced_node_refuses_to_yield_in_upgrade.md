# A replaced node refused the news of its successor

State: fixed
Covers: replaced_node_refuses_to_yield_in_upgrade, half_accepted_replacement_stalls_cluster

**Found by** the model that tested the third session's fixes for identity and expiry.

**How it showed.** During an upgrade, a node that had been cut off and replaced came back, met a peer that knew its successor, and ran on. In a later partition both sides acknowledged writes, and the cluster then stayed down. With no older release, a replacement that only some nodes had accepted could stall it.

**Cause.** [The fix for copies](copy_captures_repaired_node.md), of the same session, took any two processes of one member that were both in contact with a control group for a cluster and its copy. They can be in contact with the same one.

**Fix.** A caller counts as a copy only if it has most of the control group at other addresses, and only once no older release is left. One member's successor is accepted as it was before.

**Tests.** The successors in `TestWhoIsTakenForACopy` fail under the mutants `copy-majority`, `copy-relayed` and `copy-half-accepted`, and `TestACopyBesideAnOlderRelease` under `copy-older`.

**Cost.** The fix let [clones](clones_end_all_originals.md) and [some copies](copy_of_one_node_ends_original.md) end their originals, and the rule was widened again. The test that it had replaced, `TestANewcomerThatIsKeptOutStops`, was right, and is back.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
