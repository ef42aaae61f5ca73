# A promoted standby of one node expires nothing

State: fixed

**Found by** the simulation's model of rules, in one of 600 seeds. No release had it.

**How it showed.** After a promotion, statistics stayed long past their retention.

**Cause.** While its backup holds expiry back, a standby logs cut-offs by a clock that stands in 1970. A group of one replica took the present for a jump of its clock, and went on from there.

**Fix.** That clock counts as no time at all.

**Test.** `TestALoneStandbyExpiresHeldPointsAfterItsPromotion`.
