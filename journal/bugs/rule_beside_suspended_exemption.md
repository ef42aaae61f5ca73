# A new rule expired the series that a suspended rule exempted

State: fixed

**Found by** a tester, a model..

**How it showed.** After a restore or an override, the operator lengthened the rule for the rest before `--resume`. A series that was to be kept for ever then lost 100 of 100 points.

**Cause.** The new rule was in force alone, so no exemption stood before it.

**Fix.** A rule that is set while others are suspended joins them. Setting and resuming now give the same list in either order. `status` and `admin retention` say that retention is suspended.

**Tests.** `TestARuleThatIsSetBesideSuspendedOnesWaitsWithThem`, seen to fail.

**Cost.** Such a rule no longer applies before `--resume`.
