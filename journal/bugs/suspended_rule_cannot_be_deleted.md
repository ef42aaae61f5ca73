# A suspended retention rule could not be deleted

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** After an override, `--delete` knew no such rule, and `--resume` would have applied it.

**Cause.** A delete looked only at the rules in force.

**Fix.** It takes the rule from both lists.

**Tests.** `TestASuspendedRuleCanBeDeleted` failed without the fix.

**Cost.** None.
