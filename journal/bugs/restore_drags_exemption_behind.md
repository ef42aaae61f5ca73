# A rule that was held back in a restore dragged an exemption with it

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** With four rules of the operator's, one of 30 days came ahead of an earlier exemption.

**Cause.** My [two earlier fixes](restore_puts_exemption_behind_own_rule.md) moved later rules back, behind rules of the backup.

**Fix.** Both are undone.

**Tests.** `TestAnExemptionStaysAheadOfARestoredRule` has the simpler case. This one has only the tester's script.

**Cost.** None. Such a restore is now [refused](restore_reverses_own_rules.md) if it would change an order that matters.
