# A restore put the operator's exemption behind a shorter rule

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** The operator had `debug` for 7 days and then `alarm` for ever. The backup also had `debug`, so the exemption came after all its earlier rules.

**Cause.** The fix of [restore_reverses_own_rules](restore_reverses_own_rules.md) kept every rule behind the shared ones before it.

**Fix.** At first a rule stayed behind only those that keep points longer. That [failed too](restore_drags_exemption_behind.md).

**Tests.** `TestAnExemptionStaysAheadOfARestoredRule`, seen to fail.

**Cost.** None.
