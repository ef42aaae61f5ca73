# A returning zone was ready before it had its share

State: fixed
Covers: zone_ready_before_copies_spread

**How it showed.** A zone came back after its copies had been rebuilt in the other two. Its nodes were ready and `status` was green at once. The loss of another zone then stopped writes.

**Cause.** Both counted copies, and not their domains.

**Fix.** A node that has been away waits until every group and slice has a copy in its domain, and no domain has half of a group that could be spread better. `status` lists both as problems.
Any later move of a replica still has four voters for a moment, of which two may share a zone. Only joint consensus would end that.

**Tests.** `TestAReturningZoneIsReadyOnlyOnceAllIsSpread`, `TestLosingAZoneFailsNoRequest`.
