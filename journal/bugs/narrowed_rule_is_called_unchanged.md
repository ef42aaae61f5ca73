# A rule that is applied with a smaller scope is called unchanged

State: fixed

**Found by** a tester of the clients, a model.

**How it showed.** Under single sign-on, the same file was applied with a smaller scope. The command, its dry run and the audit trail said `unchanged`, though the other sites' alerts closed.

**Cause.** `succeed` compared the owner's name, but not the scope.

**Fix.** It compares both, and says `replaced`.

**Test.** `TestARuleThatIsAppliedWithAnotherScopeIsReplaced`.
