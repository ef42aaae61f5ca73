# Another new field kept a node of 0.6.0 from ending a promotion

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** As in [old_leader_never_ends_promotion](old_leader_never_ends_promotion.md), after a cluster had yielded an offload store.

**Cause.** The fix of [copy_inherits_yielded](copy_inherits_yielded.md) wrote its field at cluster version 5.

**Fix.** That fix waits for version 6.

**Tests.** `TestUntilTheUpgradeIsCompleteACopyYieldsWithNoNewField`, which fails under the mutant `yielded-too-early`.

**Cost.** None.
