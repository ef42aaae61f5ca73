# A rule overwrote results that were another's

State: fixed
Covers: reapplied_rule_overwrites_foreign_series

**Found by** a tester, a model, on release 0.7.0.

**How it showed.** A token that could only read applied an alert with the name of an admin's deleted one, and 365 episodes went. An admin applied a file that a token for one farm had applied before, and another farm's imported means went.

**Cause.** Only statistics left a claim, and a claim was a definition without its scope.

**Fix.** Alerts claim their name, and each claim has its owner's scope. Claims stay for as long as their series do. See [rights-of-rules](../rights-of-rules.md).

**Tests.** `TestTheResultsOfADeletedRuleStayItsOwners` and `TestAClaimReachesNoFurtherThanItsScope`.
