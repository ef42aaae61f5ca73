# A second restore kept the first backup's shorter rule

State: fixed

**Found by** a tester, a model, in the fix of [abandoned_restore_forgets_own_rule](abandoned_restore_forgets_own_rule.md). No release had it.

**How it showed.** A backup that kept `power` for 30 days was restored below cluster version 6, and its points were deleted. One that kept it for ten years was restored next. The 30 days stayed, and `--resume --yes` expired 100 of 101 points.

**Cause.** Only version 6 records which rules a restore brought. All others passed for the operator's.

**Fix.** The topology also records whether that record is complete. If not, a restore of another backup is refused while a suspended rule could delete what this backup keeps. Dropping such rules lost: they may be the operator's.
Deleting a rule, or beginning to follow, now takes it out of the record.

**Tests.** `TestARestoreKeepsNoShorterRuleOfUnknownOrigin`, under `restore-doubtful-rules`, and `TestARestoredRuleThatIsDeletedAndSetAgainIsTheOperators`.

**Cost.** A field in the topology. The operator's own rule can be doubted too: after an override, or after a restore that was abandoned below version 6.
