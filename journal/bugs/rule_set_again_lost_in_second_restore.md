# A second restore dropped an operator's rule that equalled one of the first backup

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** The operator set an exemption that the abandoned backup also had. The next restore took it away.

**Cause.** The fix of [abandoned_restore_forgets_own_rule](abandoned_restore_forgets_own_rule.md) told the two kinds of rules apart by their values alone.

**Fix.** Setting a rule makes it the operator's.

**Tests.** `TestARuleThatIsSetAgainIsTheOperators`, seen to fail.

**Cost.** None.
