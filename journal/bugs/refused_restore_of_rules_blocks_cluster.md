# A refused restore of rules leaves the cluster unavailable

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A cluster at version 6 refused a backup with a rule only after the restore had begun. Every query then got 503 until `--abandon`.

**Cause.** The check beforehand did not look for rules.

**Fix.** It does.

**Test.** `TestABackupWithRulesThatComesTooEarlyChangesNothing`.
