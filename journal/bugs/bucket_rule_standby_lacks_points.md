# A standby lacked points after a bucket's rule was deleted

State: fixed
Covers: bucket_rule_standby_lacks_points

**Found by** a model that tested release 0.6.0.

**How it showed.** It had expired them by the time of one backup, and did not write them again for the next.

**Cause.** The rules were put in a topology with no version, which passed for one of release 0.3.0.

**Fix.** That of [bucket_rule_stops_standby](bucket_rule_stops_standby.md).

**Tests.** `TestAStandbyReadsABucketsRuleAsItsSourceDoes`.

**Cost.** None.
