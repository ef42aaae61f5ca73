# A rename did not see a bucket's shorter rule

State: fixed
Covers: rename_misses_shorter_retention

**Found by** a model that tested release 0.6.0.

**How it showed.** It stopped halfway, with a week under both names.

**Cause.** The rules were put in a topology with no version, which passed for one of release 0.3.0. While any rule was unconfirmed, nothing was checked.

**Fix.** `retention.SpellList` reads rules without a topology. A topology that was never published no longer has a former reading, so the mistake would now be harmless. The command now asks a node what the rules keep, and reads none itself.

**Tests.** `TestARenameIntoABucketWithAShorterRuleChangesNothing` and `TestAnUnconfirmedRuleLeavesTheOthersInForce`.

**Cost.** None.
