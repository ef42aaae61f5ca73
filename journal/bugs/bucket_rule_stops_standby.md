# A bucket's rule kept a standby from ever serving

State: fixed
Covers: bucket_rule_stops_standby

**Found by** a model that tested release 0.6.0.

**How it showed.** Each try at the first round ended with points refused as too old.

**Cause.** The rules were put in a topology with no version, which passed for one of release 0.3.0.

**Fix.** `retention.SpellList` reads rules without a topology. A topology that was never published no longer has a former reading, so the mistake would now be harmless.

**Tests.** `TestAStandbyReadsABucketsRuleAsItsSourceDoes` and `TestRulesWithoutAClusterAreReadAsTodays`.

**Cost.** None.
